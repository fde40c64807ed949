# Bug 131: processes that share their memory died of SIGBUS, once, with no fault

Status: seen once. Found by: an independent tester, attacking the fix of bug 59.

**How it showed.** Three `CLONE_VM` processes ended with `SIGBUS` while one of them called `seccomp(TSYNC)` every 300 ms, on crowded
cores. That was one run in twelve, the pager's log was not kept, and it did not repeat.

**A cause, by reading.** To cut short a call of a process that has no helper, the pager poisons one page for a moment, with the process
stopped. It did not stop other processes in the same memory, which could meet the poison.

**Change.** It stops those too. Nothing shows that this was the cause.

**Test.** The hazard `child_makes_one_large_read_beside_a_process_in_its_memory` was written to provoke it, but passed without the change too.
