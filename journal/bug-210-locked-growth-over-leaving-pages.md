# Bug 210: extending locked memory onto pages that were just leaving hung for good

Status: fixed. Found by: an independent tester, attacking the fixes of [bug 96](bug-96-realloc-of-locked-memory-hangs.md) and 101.

**Cause.** The pages that the call replaced had left, but had no markers yet, and their unmapping is reported only after the filling. So the pager took the new,
empty pages at those addresses for cold ones, and would not fill them.

**Fix.** In that case it checks that the thread is waiting inside `mremap` at that very moment. That call faults only on pages that it has added.

**Cost.** None elsewhere.

**Test.** `locked_mapping_grows_over_pages_as_they_leave` hung in 3 runs of 3 before, and now passed 15 times, six of them with a pager that stalls before it marks pages.
The tester's program ended twice.
