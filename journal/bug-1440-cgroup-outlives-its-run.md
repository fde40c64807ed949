# Bug 1440: `run` could end before its cgroup was removed

Status: fixed. Found by: a test of totals, on a busy machine.

**How it showed.** A job was killed in a cgroup nested 30 deep, and its cgroup was still there when `run` had ended: 13 times in 30 under load. The agent removed it later.

**Cause.** A cgroup that has pages in swap and no process [stays, for the sake of its tmpfs files](bug-828-reader-of-an-ended-jobs-file.md). There were two false signs of such files.

- On cgroup v1 the figure came from `memory.stat`, which went on showing up to 170 MiB for hundreds of milliseconds after the exact counters showed none.
- `run` waited only while slots were freed every 50 ms. In about one job of 50 under load, memory was freed only after the last process had left, once over 80 ms later.
  Anyone who holds the address space delays that, as the policy's `process_madvise` does; the holder was not traced.

**Fix.** The exact counters decide, and `run` waits until no slot has been freed for 2 s.

**Cost.** A job that does leave files in swap ends 2 s later. The kernel's counts do not tell their slots from others.

**Wrong guess.** That the second cause was the only one. A log of both figures showed the first.

**Tests.** The nested cgroup of `swap/test_totals`, and `swap/test_run::test_the_cgroup_is_removed_though_the_jobs_memory_is_freed_late`.
