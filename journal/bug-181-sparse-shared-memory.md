# Bug 181: a program that touched shared memory sparsely was killed well below its total

Status: fixed. Found by: an independent tester, attacking the fix of bug 42.

**How it showed.** A program wrote 210 MiB of shared memory, one page in four, and was killed for a total of 256 MiB.

**Cause.** The pager fills pages ahead with zeros, and left those out of the count only for private memory.

**Fix.** It samples the resident pages of shared objects too, through their files.

**Cost.** As with private memory, zeros that the program has written itself go uncounted while they are resident.

**Test.** `test_zeros_that_the_pager_puts_into_sparse_shared_memory_do_not_count` in `tests/pager/test_total.py`; it fails on 233727e.
