# Bug 101: extending locked memory still hung in a process that shares the memory, and stalled on cgroup v2

Status: partly fixed. Found by: an independent tester, in the fix of [bug 96](bug-96-realloc-of-locked-memory-hangs.md).

**The hang.** The pager looked for the thread that waits inside `mremap` only in its own process. It now looks in all that share the memory.

**The stall.** Until the call has filled its new part, the kernel refuses every move, so nothing can be evicted. Growth beyond the reserve was then
throttled at `memory.high`: the tester saw 63 s for 31 MiB under a limit of 64.

Now, when half of the reserve is gone, the pager ends the filling. It poisons the page that the thread waits for, at which the kernel gives up, and puts the real page
in the poison's place before it reads the event, and so before the thread can go on. The other threads are stopped meanwhile.

**Cost.** The rest of the new part is not in memory when the call returns. It comes when it is touched, and is locked from then on. `mremap(2)` promises no more than a best
effort there, and on cgroup v1 the same happened already, at the limit.

**Tests.** `sharer_moves_and_extends_a_locked_mapping`. `test_locked_memory_can_grow_by_more_than_the_reserve_as_it_moves` gives the call 20 s on cgroup v2. It asks that no page
leaves once it has been touched. `test_all_that_locked_memory_has_grown_by_is_resident_at_once` is expected to fail.
