# Bug 440: on cgroup v1, threads that burst at a small limit can get `SIGSEGV`

Status: open. Found by: [an independent check of the swap engine](swap-engine-checked.md).

**How it shows.** Eight threads that fill 64 MiB under a limit of 16 died in 3 of 17 runs, and then 3 of 54. None of 55 did with `GLIBC_TUNABLES=glibc.pthread.rseq=0`.

**Cause.** The kernel's own write to a thread's rseq area, which cannot wait once reclaim has given up. A job whose own two limits are used up, with the agent paused, gets `SIGSEGV` too; without rseq, only its call fails.

**A failed attempt.** No charge is refused if the limit stands at the total, but [then the limit does not hold](bug-365-calls-fail-when-swap-is-full.md).

**Tests.** `thread_waits_for_its_rseq_area` in `swap/test_known_gaps`, an expected failure, has reclaim give up in that second way. `swap/test_bursting_threads` has the threads, and seldom shows it.
