# Bug 2050: without huge pages, a reclaim of 38 GiB can be late

Status: open, and no fix has been tried. Found by: an independent check at the system's limits.

**How it shows.** On an idle 32-core machine with Linux 7.3 it took 2.8, 3.4 and 3.5 s, and said that it was late. With huge pages it took 0.09 s.

**Cause.** It is not known why [bug 1390](bug-1390-late-on-small-pages.md) measured 1.1 to 1.3 s. The test below was in time in its one whole run, on such a machine.

**To try.** Find what differs between those runs.

**Test.** `operations/test_full_reclaim`, which is expected to fail.
