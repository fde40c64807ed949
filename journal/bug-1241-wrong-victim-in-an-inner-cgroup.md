# Bug 1241: in an inner cgroup, the adviser kills an innocent process before the runaway

Status: fixed. Found by: an independent check of the fixes to the adviser. It is a gap in the fix of [bug 1100](bug-1100-inner-runaway-killed-the-whole.md).

**How it showed.** An inner cgroup that may not swap has a server of 56 MiB, and a runaway. Unpaged, the kernel kills the runaway alone. Paged, the adviser kills the server and then the runaway,
if the server's `oom_score_adj` is -1000, or if the runaway's memory is shared. That breaks B7.

**Cause.** The victim is the process with the most `VmRSS` and `VmSwap`. That ignores `oom_score_adj`, and neither figure has the shared pages that are in swap.

**Fix.** The adviser ranks them as the kernel would if all their pages were resident: by `smaps_rollup`, which has shared memory in swap, and by `oom_score_adj`. It spares those at -1000. That file can wait for a fault, so a passing thread reads it.
A victim that does not end puts off the container's own kill only by what its cgroup held.

**Test.** `swap/test_right_victims`.
