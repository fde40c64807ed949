# Bug 219: after a locked mremap, the thread's next system calls failed with EFAULT

Status: fixed. Found by: an independent tester. The fix of [bug 101](bug-101-locked-realloc-still-stalls.md) had made it.

**Cause.** The pager lists the threads that wait for a page inside `mremap`. If one's call ended while another's kept the layout changing, the first stayed on that list. Its
ordinary faults were served as if they were the call's, and when room ran short, one was poisoned.

**Fix.** Before each such fault the pager checks that the thread is still in that call, and before poison it checks again, with the process stopped.

**Cost.** One read of `/proc` for each page that such a call fills.

**Test.** `calls_that_follow_the_growth_of_locked_memory_do_not_fail` failed in 3 runs of 3 before, and now passed three times. The tester's program passed twice.
