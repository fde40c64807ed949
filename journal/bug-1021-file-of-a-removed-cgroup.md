# Bug 1021: whoever reads a swapped file of a removed cgroup is charged for it

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: the fix of [bug 828](bug-828-reader-of-an-ended-jobs-file.md), whose remainder it is.

**How it shows.** As that bug, where a runtime or systemd removes the writer's cgroup. `run` removes its own too, if it has under 512 KiB in swap for each processor.

**Cause.** The kernel charges a page that comes back for a removed cgroup to its reader, under any swap. Nothing can keep another program from removing an empty cgroup.

**Attempts,** by hand. A child cgroup, or a mount on it, keeps the cgroup, but makes its owner's `rmdir` fail. To read the file once under `spillway run` does help: its pages
then belong to that cgroup, which stays, and the next reader lived. But the agent cannot do that. Nothing tells which files they are, and [it must not open a job's files](bug-1191-files-held-open.md).

**Test.** `reader_of_a_removed_cgroups_file_lives` in `tests/swap/open_bugs.sh`, an expected failure.
