# Bug 199: a new child's large read of a file stood still for minutes

Status: fixed. Found by: the hazard `child_makes_one_large_read_at_once`, which timed out on crowded cores.

**Cause.** The pager cannot attach to a child until its call has ended, and meanwhile gives the call most of the reserve. That left 5 MiB of page cache, on a disk with 8 MiB of
read-ahead. Each read-ahead then dropped its own first pages, so the call gained one page for every 2,000 that it read: one a second, on crowded cores. It was
among resident pages, so there was no fault at which the pager could have cut it short.

**Fix.** While the pager waits for such a call, and the container has read 8 MiB a second time, it raises the hard limit by 6 MiB, as it does when a process is stuck for want of memory.

**Cost.** The container can be that much over its limit, in page cache, until the call ends. A disk with far more read-ahead was not tried.

**Test.** `test_a_new_childs_large_read_does_not_thrash_on_a_single_core`. That took over 45 s in 3 runs of 3 on 233727e, and now under 10 s. It shows the bug only on a disk with some MiB of read-ahead.
Three at once beside four busy loops on four cores took over 40 s in 3 of 6 runs before, and at most 5.2 s in 12 now.
