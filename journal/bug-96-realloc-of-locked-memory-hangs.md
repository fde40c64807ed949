# Bug 96: `realloc` of locked memory hung the process for good

Status: fixed. Found by: reading the kernel's `mremap` for bug 1. See also [bug 101](bug-101-locked-realloc-still-stalls.md).

**Cause.** When `mremap` moves a locked mapping and extends it, it fills the new part first, and queues its event afterwards. The kernel refuses every copy from the
move until that event has been read. So the thread waited for a page, and the pager for the event.

**Fix.** If the layout does not come to rest, and a thread waits for a page inside `mremap`, the pager maps the zero page at each fault through
[another userfaultfd](bug-189-locked-growth-beside-a-fork.md), which the event does not hinder. The kernel refuses that where a cold page has its [marker](bug-01-calloc-returns-old-bytes.md).

**Cost.** Such a call waits about 10 ms, and then gets its pages one at a time. They come out of the reserve, since nothing can be evicted meanwhile.

**Test.** `move_and_extend_a_locked_mapping`, which hangs on b583d3d.
