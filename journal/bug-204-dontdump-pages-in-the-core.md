# Bug 204: memory that was marked `MADV_DONTDUMP` could be in the core

Status: fixed. Found by: an independent tester.

**Cause.** Pages on their way out wait in the helper's own mapping, which the kernel dumped. That probably also explains a core that had 8 more pages than its control in
[the check of the promises](promise-checks.md).

**Fix.** That mapping is now `MADV_DONTDUMP` too. It costs nothing.

**Test.** `test_pages_on_their_way_out_are_not_dumped_where_they_wait` fails without the fix. The tester's program had its secret in 5 of 36 cores, and now in 0 of 36.
