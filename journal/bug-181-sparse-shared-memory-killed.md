# Bug 181: a program that touched shared memory sparsely was killed below its total

Status: fixed. Found by: an independent tester.

**Cause.** A first touch fills its neighbours with zeros too. The fix of [bug 42](bug-42-killed-below-total.md) leaves those out of the count, but looks only at private memory.

**Fix.** In a container with a total, a first touch of shared memory fills that page alone, as the kernel would.

**Cost.** There, one fault through the pager for each page that is first touched. Not timed.

**Test.** `every_fourth_shared_page_is_written` in `test_pages_that_only_paging_has_made_do_not_count` fails without the fix. Two of the tester's cases passed once each.
