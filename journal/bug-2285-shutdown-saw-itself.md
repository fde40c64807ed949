# Bug 2285: where `system.slice` is open, a shutdown never gave up a left file

Status: fixed. Found by: an independent check of the fix of [bug 1231](bug-1231-shutdown-took-a-pods-pages.md), which caused it.

**How it showed.** On a host set up for Slurm, with dead donors, swap was left to systemd's own `swapoff`, though no process had a page in it.

**Cause.** The slice stays charged for an ended job's file, and had a process: the script that was checking it.

**Fix.** That one slice is passed over. The cgroups in it still count, and every process is still examined.

**Cost.** None.

**Test.** `with_dead_donors_and_a_job_among_the_services` in `tests/package/late_shutdown.sh`.
