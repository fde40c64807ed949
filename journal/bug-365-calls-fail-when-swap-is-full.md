# Bug 365: on cgroup v1, system calls fail when swap is full

Status: partly fixed. Found by: the swap engine's authors, in the kernel's source.

**How it shows.** Once `swap_size` or the container's own share is used up, calls fail with `ENOMEM` or `EFAULT`.

**Cause.** Cgroup v1 has no throttle, and `oom_kill_disable` makes only a program's own faults wait.

**Fix.** The adviser [freezes the container first](no-page-can-leave.md#cgroup-v1).

**What is left.** An agent that is away or late.

**A failed attempt.** To imitate cgroup v2: the limit stands at the total, nothing is frozen, and only the adviser's reclaim holds the resident size. Calls then never meet a limit.
But reclaim is slower than a program's growth, and nothing slows that down. A job of 48 MiB under a limit of 16 had peaks of 52, 60 and 50 MiB, against 16. With the agent paused it held all of its 74.
That would break every limit in plain use, to mend a failure that needs a missing agent.

**Tests.** `call_waits_without_an_agent` in `swap/test_known_gaps` is an expected failure. The fix's are in `tests/swap/waiting.sh`.
