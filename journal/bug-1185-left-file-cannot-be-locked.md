# Bug 1185: a file that an ended job has left in `/dev/shm` cannot be locked

Status: fixed. Found by: an independent check of the fix of [bug 828](bug-828-reader-of-an-ended-jobs-file.md), which caused it.

**How it shows.** `run --memory 16M` leaves a file of 48 MiB. A program with no limit calls `mlock` on it. That fails with `EAGAIN` on cgroup v1, and does not return on v2.

**Cause.** The pages come back into the ended job's cgroup, which the adviser went on holding to its limit.

**Fix.** That cgroup has no limit once the job has ended. On v1 `run` lifts it itself, since a reader there cannot wait for the adviser's next look.

**Cost.** What is read of such a file stays in memory until the host, or a cgroup above, runs short. That is as in 0.1.0.

**Test.** `tests/swap/test_locked_left_file.py`.
