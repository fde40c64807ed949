# Bug 1251: under the pager, a child reads zeros in shared memory that its parent unmapped during the fork

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent check of the fix of [bug 1140](bug-1140-child-of-a-slow-fork-read-zeros.md), of which it is a remainder.

**How it showed.** A fork that began before the pager attached is held up after it has copied the memory. Another thread unmaps an anonymous shared mapping, which a third process still has. The child read zeros there, in silence.
It was seen only with a fork that was held up on purpose.

**Cause.** The pager waited only for the forks of processes that map the memory now. For the moment the child's copy is in no list, so the search of the host missed it.

**Fix.** Midway through that search, the pager reads the kernel's stack of each thread in the container. If one is in `copy_process`, and that fork may have sent no event, the memory stays resident until it has ended.
The rest of the search then finds the child. No process is stopped for this, and none need have been attached to.

**Cost.** One read of `/proc` for each of the container's threads, in each search. Beside six shells that forked without pause, filling 96 MiB of shared memory under 48 took 1.8 to 2.6 s, against 1.9 to 2.1, in three runs of each. A fork that never ends keeps all new shared memory resident, with a warning, as a sharer that cannot be stopped does.

**What is left.**

- The parent is outside the container. Waiting for every fork on the host would let a stranger's held fork get the container killed.
- By reading: the kernel shows no stack of a thread that is on a processor. So a fork is missed if it runs at that moment, and is then held up for the rest of the search. So is every fork, on a kernel without `CONFIG_STACKTRACE`.

## Tried, and not kept

**Stopping every process that the pager had attached to,** before the search. Under qemu on Linux 7.3 the child was still wrong in 1 run of 3, by reading because a small parent may not have been attached to yet. And a job that
filled shared memory beside a debugged process was killed at its limit, in one run of one.

**Asking the kernel how many mappings the file has.** A trial program read the file's `i_mmap_writable` with BPF, and held it against a search of `/proc`. Under qemu on Linux 7.3 it saw the hidden child: 2 mappings, where the search found 1.
But the count is of one moment and the search is not, and a child counts while it is born and while it exits. With no hidden child, the count before and after agreed with the search so often:

| processes that map it and fork without pause | 0 | 1 | 2 | 4 | 8 |
|---|---|---|---|---|---|
| of 100 searches | 100 | 14 | 12 | 1 | 1 |

A server that forks for each request would so stand at its limit for a hundred searches, or be killed. To make the two agree, all its processes would have to stay stopped for a search of the whole host, and one that is
exiting cannot be stopped. It was not put into the pager, and would have done nothing on a host that forbids such programs. No other fix is left to try.

**Tests.** In `tests/pager/test_slow_fork.py`, `test_nor_if_the_parent_has_unmapped_it_meanwhile[throughout]` read zeros in every run without the fix. `test_nor_if_that_parent_is_outside_the_container` is expected to fail.
