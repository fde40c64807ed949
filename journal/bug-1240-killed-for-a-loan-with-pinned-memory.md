# Bug 1240: a job with pinned memory is killed when its loan is called

Status: fixed. Found by: an independent check of the fixes to the adviser. The fix of bug 1063 caused it.

**How it showed.** `fio` has a limit of 32 MiB and a loan, and registers 48 MiB with an io_uring. After `spillway reclaim` it is killed within 3 s. That breaks L2. Before, it waited, and the loan was late.

**Cause.** The verdict now counts `VmPin` as locked. `choose_locked_loan`, which leaves a container the part of its loan that cannot be paged, does not.

**Fix.** That kill has been undone. Such a job waits, and its loan is late: [bug 1063](bug-1063-pinned-memory-waits-for-ever.md).

**Test.** `swap/test_right_victims`.
