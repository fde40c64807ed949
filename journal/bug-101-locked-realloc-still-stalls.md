# Bug 101: extending locked memory still hung in a process that shares the memory, and stalls on cgroup v2

Status: partly fixed. Found by: an independent tester, in the fix of [bug 96](bug-96-realloc-of-locked-memory-hangs.md).

**The hang.** The pager looked for the thread that waits inside `mremap` only in its own process. It now looks in all that share the memory.

**The stall is open.** Until the call has filled its new part, the kernel refuses every move, so nothing can be evicted. Growth beyond the reserve is then
throttled at `memory.high`: the tester saw 63 s for 31 MiB under a limit of 64. We built no fix. Poisoning the page would end the filling early, but would leave
locked memory unfilled, and must not reach another thread.

**Cost.** None more. **Tests.** `sharer_moves_and_extends_a_locked_mapping`. `test_locked_memory_can_grow_by_more_than_the_reserve_as_it_moves` is expected to fail.
