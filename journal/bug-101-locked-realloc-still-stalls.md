# Bug 101: extending locked memory still hung in a process that shares the memory, and stalled on cgroup v2

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester, in the fix of [bug 96](bug-96-realloc-of-locked-memory-hangs.md).

**The hang.** The pager looked for the thread that waits inside `mremap` only in its own process. It now looks in all that share the memory.

**The stall.** Until the call has filled its new part, the kernel refuses every move, so nothing can be evicted. Growth beyond the reserve was then
throttled at `memory.high`: the tester saw 63 s for 31 MiB under a limit of 64.

Now, when half of the reserve is gone, the pager ends the filling. It poisons the page that the thread waits for, at which the kernel gives up, and puts the real page
in the poison's place before it reads the event, and so before the thread can go on. The other threads are stopped meanwhile.

When the call has ended, and pages can leave again, its thread is made to fill the rest with `MADV_POPULATE_WRITE`, or `MADV_POPULATE_READ` if it is read-only, before it returns to the program.

**What is left.** It does not under a debugger, if its seccomp filter forbids that advice, or if a signal comes first. The rest then comes when it is touched, and is locked from
then on; `mremap(2)` promises no more than a best effort. Left to try is that the pager fills it, with the thread frozen as for [bug 64](bug-64-discard-leaves-old-bytes.md).

Under qemu, `locked_mapping_grows_by_more_than_the_reserve_as_it_moves` also stood still under the throttle for 12 to 15 s in four runs of five, one of them of 7fd321d.
A mapping as small as that one's is often not registered yet, so the kernel fills it without asking. The call met the limit, the pager raised `memory.max` to get on, and left `memory.high` where it was, above which
the kernel made the call sleep. Now that is raised too. In four runs the limit was raised in two, for 0.1 and 0.3 s. The test now also fails if `memory.high` stays behind.

**Cost.** The call lasts until all is in, and locked growth that does not fit the limit ends the container there, not when it is touched. Not timed.

**Tests.** `sharer_moves_and_extends_a_locked_mapping`. `test_locked_memory_can_grow_by_more_than_the_reserve_as_it_moves` gives the call 20 s on cgroup v2.
Both scenes of `test_all_that_locked_memory_has_grown_by_is_resident_at_once` fail without the filling. In `test_locked_growth.py`, the read-only scene failed in one run of two on 32d0031; the three open parts have an expected failure each, which accepts only pages that are not resident.
