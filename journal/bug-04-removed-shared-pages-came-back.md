# Bug 04: Shared pages that had been removed came back with their old bytes

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** One thread emptied cold shared pages with `MADV_REMOVE` while another called `mprotect` elsewhere in
the mapping. Some of the removed pages then read as they had before.

**The cause.** To list a process's shared mappings, the pager asked the kernel twice for each: where it lay, and what it
was. It went on from the end that the first answer gave. If the mapping was split in between, its tail was not listed,
and the removal was applied to nothing.

**The fix.** One question for each mapping. A question that fails because a file's path is too long, or for want of
memory, is asked again, where it used to end the list. Removals no longer depend on the list at all: see
[bug 9](bug-09-discards-lost-shared-pages.md). Registration and write protection still do.

**The cost.** None.

**Tests.** The hazard `cold_shared_pages_are_removed_while_another_thread_changes_a_protection` failed on the old code
and passes. The unit test `MemoryView.ListsAllOfASharedMappingWhileItIsSplitAndMerged` is of the list alone.
The review's case held in 10 runs of 10, five cases at a time on four cores.
