# Bug 143: two quick writes of the limit got a container killed far below its total

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester, attacking the fix of bug 60.

**How it showed.** The owner of a container with `spillway.memory` wrote 160M and, up to 300 us later, 1G. The total stayed 160M, and the container was killed. With the same
value written again and again, the pager once took the resident size for the total.

**Cause.** The first write woke the pager, which wrote the resident size back just as the second landed. That was overwritten, or its event came after the pager's write.

**Fix.** The pager writes only once nobody else has for 50 ms, and looks at the file again just before.

**Cost.** The limit stays at the total for 50 ms after each write. A cgroup has no compare-and-swap, so a lone write that lands in the microseconds between that look and the
pager's write is still lost, as is the order of one whose writer stalls for 50 ms before its event is sent. The first has been seen only with the pager made to stall there.

## Why no fix is possible

The file is the only place where the owner's value ever is. `FAN_MODIFY` comes after the write and does not carry the value, and fanotify has no permission event for a write to a cgroup's file. So a write that the pager's own has covered cannot be recovered.
The pager must write, or the container would have its whole total resident.

**Tried, and not kept.** The pager held every other `open` of the file, with fanotify, from its last look until it had written. The expected failure below then passed. But a writer that had the file open already still lost its write, and its
container was killed. And with the pager stopped at that moment, `cat` of the file hung. One run of each, on Linux 7.3. A lease would show such a writer, but the kernel grants none on a cgroup's file: `EINVAL`.

Lifting the total whenever a write may have been lost would let a container past a limit that its owner has set. That was not built.

**Test.** `test_the_later_of_two_quick_writes_is_the_total` in `tests/pager/test_written_limit.py`; it fails on 233727e. The container also lived through 15 s of each of the tester's two loads.
`test_so_is_a_write_that_lands_just_before_the_pagers_own` is an expected failure that shows what is left.
