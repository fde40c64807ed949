# Bug 973: On cgroup v2, raising a limit during a local loan can get the container OOM-killed

Status: fixed. Found by: an independent check of the swap engine's connectors.

**How it showed.** A container with 44 MiB, a limit of 32 and a loan gets `runc update --memory 40M --memory-swap 40M`. "runc invoked oom-killer", and the
status is 137. It is a race with the adviser's next look. It is bug 54 under the swap engine, and akin to 836, which needs a lower limit.

**Cause.** runc writes `memory.swap.max = 0`, and then a `memory.max` below what is resident with the loan. Unlike the pager, the adviser does not hold writers.
The container lives only if `apply_settings` reopens swap before the kernel gives up.

**Fix.** The guard of [bug 836](bug-836-lowering-the-limit-kills.md) reopens swap before runc can write the limit.

**Cost.** That write pages the loan out, and waits for it.

**Test.** `tests/swap/test_limit_raised_during_a_loan.py`.
