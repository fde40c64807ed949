# Bug 1351: on cgroup v1, a call can fail while other threads burst at a small limit

Status: open. Found by: running every hazard under swap.

**How it shows.** In `flood_by_populate`, eight threads map 8 MiB each with `MAP_POPULATE`, under a limit of 16 MiB, while swap has room. On three crowded cores, with
eight such jobs at once, `mmap` failed with `ENOMEM` in 1 of 14 runs, and 6 more got the `SIGSEGV` of [bug 440](bug-440-bursting-threads-get-sigsegv.md).
With `GLIBC_TUNABLES=glibc.pthread.rseq=0` no run got that signal, and `mmap` failed in 1 of 14. The floods by stores, by reads and of huge pages never failed.

**Cause,** by the kernel's source. It is that of bug 440: `oom_kill_disable` makes only a program's own faults wait. A charge for the kernel's record of a mapping
is tried 16 times, and other threads can take the room each time.

**Tests.** On cgroup v1, `swap/test_program_hazards` runs the hazards without rseq, and counts a call that fails with `ENOMEM` or `EFAULT` as an expected failure,
unless the host has lost a page. The 21 in `NEVER_EXCUSED` keep rseq and have no excuse.
In `swap/test_hazards_in_guests`, the same flood must pass on cgroup v2, with rseq.
