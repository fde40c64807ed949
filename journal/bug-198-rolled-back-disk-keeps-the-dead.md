# Bug 198: a donor's disk that was rolled back brought back a dead volume's slabs, and its drain never ended

Status: partly fixed. Found by: an independent tester.

The reminders below have since made way for [the donor's own question](dead-hosts.md), which has no limit of age.

**Cause.** The donor had confirmed the release, so the borrower's agent forgot the only key to those slabs. To the donor they look like a paused borrower's. A power cut just after a release can do the same. No page is lost.

**Fix.** The agent sends a confirmed release again after 10 s, and then whenever the death is twice as old, for a week. At first it kept those reminders only in memory. Now the last 4,096 deaths
are in `disk_directory/deaths`, and a new agent reminds their donors after 10 s.

**Cost.** Some 17 more calls to each donor of each container that ends, and one more after each restart. One more file is synced in the background, and an agent that starts reads them all; neither was measured.
Slabs that come back can stay for as long again as their container had been dead.

**What remains.** Older deaths, those beyond 32,768 reminders, and those in a reboot, which the volume may have refuted since.
Leave `disk_directory` out of backups, or run [`spillway forget --dead-only`](../docs/maintenance.md#slabs-of-a-host-that-is-gone)
(`test_it_frees_what_a_rolled_back_disk_has_brought_back`).

**Tests.** `test_a_disk_that_is_rolled_back_keeps_no_slabs_of_the_dead`. Its case with a restarted agent was expected to fail, and now passes. The case of a week later is expected to fail.

## Why no fix is possible

A backup can be of any age, and a donor that is restored from one knows nothing that happened since. It may delete a slab only on positive word of a death, or [a paused volume](bug-22-long-pause.md) would
lose its pages. So somebody would have to remember every death for ever. The bounds could be raised, but no fix is left that ends the bug.
