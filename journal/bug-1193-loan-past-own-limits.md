# Bug 1193: a job is lent more than it may page out, so its loan never comes back

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: an independent check of programs and containers.

**How it showed.** A job with `--borrow-limit 8M --disk-limit 8M` uses 69 MiB of a loan. `reclaim` fails, 47 MiB stay overdue for good, and the job is frozen.

**Cause.** `AdvisedContainer::loan` takes no account of `swap_quota`. The pager asks for no more than its disk limit.

**Fix.** It is lent no more than those limits allow in swap, and what it holds on loan counts against them.

**Cost.** It waits at that size even while the host could lend more.

**What is left.** In 4 runs of 11, some of them on 9f54327b, a few MiB stayed out while the job waited for swap. No fix was tried for that.

**Test.** `swap/test_loan_past_own_limits`, an expected failure that excuses less than 10 MB.
