# Bug 1251: under the pager, a child reads zeros in shared memory that its parent unmapped during the fork

Status: open. Found by: an independent check of the fix of [bug 1140](bug-1140-child-of-a-slow-fork-read-zeros.md), of which it is a remainder.

**How it shows.** A fork that began before the pager attached is held up after it has copied the memory. Another thread unmaps an anonymous shared mapping, which a third process still has. The child reads zeros there, in silence.
It was seen only with a fork that was held up on purpose.

**Cause.** The pager waits only for the forks of processes that map the memory now. For the moment the child's copy is in no list, so the search of the host misses it.

**Tried, and not kept.** Before the search, the pager waited for the forks of every process that it had attached to, whatever that mapped. Under qemu on Linux 7.3:

| | as it is | with that |
|---|---|---|
| The child of the held fork | wrong, in one run of one | wrong in 1 run of 3 |
| A job fills shared memory past its limit, beside a debugged process that never mapped it | ends well | killed at the limit, in one run of one |

So it harms a healthy job, and does not end the bug. By reading, a small parent may not have been attached to yet; an outsider's fork would be missed as well.

**Left to try.** Asking the kernel how many mappings the file has, which would need no search for the child. No call is known that tells it; a BPF program might.

**Test.** `test_nor_if_the_parent_has_unmapped_it_meanwhile` in `tests/pager/test_slow_fork.py`, expected to fail.
