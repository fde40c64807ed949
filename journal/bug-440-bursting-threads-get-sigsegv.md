# Bug 440: on cgroup v1, threads that burst at a small limit can get `SIGSEGV`

Status: open. Found by: [an independent check of the swap engine](swap-engine-checked.md).

**How it shows.** Eight threads that fill 64 MiB under a limit of 16 died in 3 of 17 runs, and then 3 of 54. None of 55 did with `GLIBC_TUNABLES=glibc.pthread.rseq=0`.

**Cause.** Probably the kernel's own write to a thread's rseq area, which cannot wait once reclaim has given up.

**Test.** `swap/test_bursting_threads`, an expected failure. It uses another program than the first find, and its one run of 100 jobs did not show the bug.
`call_waits_without_an_agent` in `swap/test_known_gaps` gets `SIGSEGV` in some runs, with one thread, probably for the same cause.
