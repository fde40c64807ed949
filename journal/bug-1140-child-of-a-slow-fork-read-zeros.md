# Bug 1140: under the pager, the child of a fork that spanned the attach read zeros in shared memory

Status: fixed. Found by: reading the code for the cause of [a hazard's failure in CI](unexplained-failures.md#a-hazard-of-shared-memory-that-failed-once-in-ci).

**How it showed.** One thread was inside `fork` while the container neared its limit. Its child later read zeros from an anonymous shared mapping, and the pager said nothing of a loss.
It was seen with a fork that was held up on purpose, and a child that the pager could not attach to. By reading, any such child can meet it until the pager has attached.

**Cause.** Before shared memory may leave, the pager searches the host for all who map it, and counts on hearing of every later fork. But it attaches through one stopped thread, and another may have copied the memory already.
That fork sends no event, and its child is in no list until the fork ends. So a search in between missed it, and its mapping was never registered.

**Fix.** A process that was attached to passes the search only once it has been seen with no thread inside a fork. A forked child has had its userfaultfd from birth, and needs no such look.

**Cost.** One more stop, once, of each such process that maps shared memory. Not timed.

**What is left** is [bug 1251](bug-1251-parent-unmaps-during-a-slow-fork.md).

**Test.** `tests/pager/test_slow_fork.py` read zeros in 3 runs of 3 on e2fe245b.
