# Bug 131: processes that share their memory died of SIGBUS with no fault

Status: fixed. Found by: an independent tester, attacking the fix of bug 59.

**How it showed.** Three `CLONE_VM` processes ended with `SIGBUS` while one of them called `seccomp(TSYNC)` every 300 ms, on crowded
cores. That was one run in twelve, the pager's log was not kept, and it did not repeat. Five others ran into the tester's timeout, with stalls for room.

**A cause, by reading.** To cut short a call of a process that has no helper, the pager poisons one page for a moment, with the process
stopped. It did not stop other processes in the same memory, which could meet the poison.

**Fix.** It stops those too. A later scene gave `SIGBUS` in 1 of 3 runs without such a change.

**A wrong turn.** We put the stalls down to a helper that could not come back beside a sharer, and so kept it from stepping aside, which made the call fail. But the
pager refuses a process with a sharer only if it has yet to be given the filter, and one whose calls are referred has that. So the helper steps aside again.
The tester's program then ended rightly in 15 runs of 15, nine of them on crowded cores. Its stalls were very likely [bug 235](bug-235-regions-passed-over-for-good.md).

**Cost.** None.

**Tests.** Both are in `tests/pager/test_memory_sharers.py`. The call beside a sharer fails on 233727e, and now passed 15 times. The scene with the poison used to be allowed to
stall, and no longer is: it ended in 47 runs of 47, as in 16 of 16 on 233727e.
