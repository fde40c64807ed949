# Bug 2014: after joins, io_uring refused 64 KiB of buffers

Status: fixed, but for pages that are just leaving ([bug 2262](bug-2262-written-huge-pages-stay.md)). Found by: an independent check against the kernel.

**How it showed.** An ordinary user's job that fitted got `ENOMEM` for sixteen buffers of 4 KiB.

**Cause.** io_uring counts a whole huge page against `RLIMIT_MEMLOCK` for any part of it.

**Fix.** As for [bug 2012](bug-2012-joined-memory-counts-twice-after-a-fork.md): no program keeps a page that the policy has joined. A region that is just leaving still counts whole: see [bug 2262](bug-2262-written-huge-pages-stay.md).

**Cost.** See there.

**Test.** `test_programs_keep_the_bytes_charge_and_results_that_they_have_under_plain_swap`, before and after the job has been paged.
