# Bug 365: on cgroup v1, system calls fail when swap is full

Status: partly fixed. Found by: the swap engine's authors, in the kernel's source.

**How it shows.** Once `swap_size` or the container's own share is used up, calls fail with `ENOMEM` or `EFAULT`.

**Cause.** Cgroup v1 has no throttle, and `oom_kill_disable` makes only a program's own faults wait.

**Fix.** The adviser [freezes the container first](no-page-can-leave.md#cgroup-v1).

**What is left.** An agent that is away or late.

**Test.** None shows what is left: the one that was written for it gets `SIGSEGV` first, as in bug 440. The fix's are in `tests/swap/waiting.sh`.
