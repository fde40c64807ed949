# Bug 828: whoever reads an ended job's file in `/dev/shm` can be killed

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: fixed for the jobs of `run`. Found by: an independent check of real programs.

**How it shows.** A paged job leaves a file of 640 MiB. `md5sum` reads it under a total of 256, and is killed. So is a reader with a plain limit.

**Cause,** inferred. The writer's cgroup has been removed, so the kernel charges each page that comes back to its reader.

**Fix.** `run` leaves its cgroup while that has pages in swap. The adviser keeps swap open to it, with [no limit](bug-1185-left-file-cannot-be-locked.md), and removes it once
the files have gone or come home.

**Cost.** An empty cgroup outlives `run`, so whoever removes the one above must remove that too.

**What is left.** [Bug 1021](bug-1021-file-of-a-removed-cgroup.md).

**Test.** `reader_of_an_ended_jobs_file_lives` in `tests/swap/held_limits.sh`.
