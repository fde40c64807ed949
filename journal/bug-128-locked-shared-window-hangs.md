# Bug 128: `mremap` of locked shared memory over cold pages hangs for good

Status: open. Found by: an independent tester, attacking the fix of bug 96.

**How it shows.** A locked mapping of anonymous shared memory is moved and widened, or duplicated, over pages of that memory which are
cold. The call never returns, and shows as a stall. No byte is wrong. b583d3d does the same.

**Cause,** by reading: as in [bug 96](bug-96-realloc-of-locked-memory-hangs.md), the kernel fills the new part before it queues its event, and refuses
every copy until then. That fix supplies only zeros, and these faults need real pages.

**Not tried.** All of an object could stay resident while part of it is locked, or the pager could write the page into the file.

**Test.** The scene `locked_window_on_shared_memory_is_widened_over_cold_pages` in `tests/pager/test_open_bugs.py`, expected to fail.
