# Bug 2247: after the upgrade from 91c9fce4 all lent memory is unsaved, and a reclaim is late

Status: open. Found by: an independent tester of the fix of [bug 2002](bug-2002-old-disk-is-trusted.md), whose price it is.

**How it shows.** With 256 MiB lent and a disk of 40 MiB/s, a reclaim just after the upgrade took 6 s, and exited with 1. It happens once on each host.

**Cause.** The earlier release wrote no stamps, so nothing shows that its disk is current.

**Why it stays.** To believe a file that is older than its record would lose pages after a backup was restored in place. Comparing takes as long as saving. The upgrade's instructions say to wait for `unsaved_bytes`.

**Test.** `test_nothing_is_unsaved_after_an_upgrade_from_a_release_without_stamps`, an expected failure.
