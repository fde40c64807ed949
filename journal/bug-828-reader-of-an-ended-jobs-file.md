# Bug 828: whoever reads an ended job's file in `/dev/shm` can be killed

Status: open; no fix has been tried. Found by: an independent check of real programs.

**How it shows.** A paged job leaves a file of 640 MiB. `md5sum` reads it under a total of 256, and is killed. So is a reader with a plain limit.

**Cause,** inferred. The writer's cgroup has been removed, so the kernel charges each page that comes back to its reader.

**A possible fix.** Keep the cgroup of an ended `run` while it has pages in swap. A runtime's cgroup would need its pages brought back first.

**Test.** `reader_of_an_ended_jobs_file_lives` in `tests/swap/open_bugs.sh`, an expected failure.
