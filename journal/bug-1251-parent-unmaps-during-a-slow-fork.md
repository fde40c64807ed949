# Bug 1251: under the pager, a child reads zeros in shared memory that its parent unmapped during the fork

Status: open. Found by: an independent check of the fix of [bug 1140](bug-1140-child-of-a-slow-fork-read-zeros.md), of which it is a remainder.

**How it shows.** A fork that began before the pager attached is held up after it has copied the memory. Another thread unmaps an anonymous shared mapping, which a third process still has. The child reads zeros there, in silence.
It was seen only with a fork that was held up on purpose.

**Cause.** The pager waits only for the forks of processes that map the memory now. For the moment the child's copy is in no list, so the search of the host misses it.

**Left to try.** Neither was tried.

- Waiting for the forks of every process in the container. One that cannot be stopped, as under a debugger, would then keep memory resident that it never mapped, and an outsider's fork would still be missed.
- Asking the kernel how many mappings the file has. That would need no search for the child.

**Test.** `test_nor_if_the_parent_has_unmapped_it_meanwhile` in `tests/pager/test_slow_fork.py`, expected to fail.
