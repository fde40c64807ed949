# Bug 131: processes that share their memory died of SIGBUS with no fault

Status: partly fixed. Found by: an independent tester, attacking the fix of bug 59.

**How it showed.** Three `CLONE_VM` processes ended with `SIGBUS` while one of them called `seccomp(TSYNC)` every 300 ms, on crowded
cores. That was one run in twelve, the pager's log was not kept, and it did not repeat.

**A cause, by reading.** To cut short a call of a process that has no helper, the pager poisons one page for a moment, with the process
stopped. It did not stop other processes in the same memory, which could meet the poison.

**Change.** It stops those too. A later scene gave `SIGBUS` in 1 of 3 runs without such a change.

The tester's runs also stalled. The helper had stepped aside for the call, and the pager attaches to no process that shares its memory, so it never came
back. Now it stays if a sharer is still there after 100 ms.

**What is left.** The call then fails, as on b583d3d. And a forked child that makes a sharer before it has a helper is, by reading, not paged. The later scene stood still at the limit in 2 of 3 runs
of a trial of the change, perhaps for that reason, so its test asks only that nobody dies. The hazard below, which is much the same, ended in 39 of 39 runs.

**Test.** The hazard `child_makes_one_large_read_beside_a_process_in_its_memory` was written to provoke it, but passed without the change too.
The later scene, and one for the stall, are in `tests/pager/test_memory_sharers.py`. `process_confines_its_threads_beside_a_sharer` in `test_open_bugs.py` is expected to fail.
