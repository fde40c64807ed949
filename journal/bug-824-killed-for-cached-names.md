# Bug 824: a job that fitted its total was killed for the kernel's cache of file names

Status: fixed. Found by: independent checks of real programs and of containers. It is [bug 41](bug-41-kernel-caches.md) under the swap engine.

**How it showed.** A job of 290 MiB looked up many names under a total of 320, and was killed within 7 s.

**Cause.** Names and inodes pushed the heap to swap, and both counted toward the total.

**Fix.** What the kernel can drop does not count, just as page cache does not. It is resident, so the limit still bounds it. Cgroup v2 tells it as
`slab_reclaimable`. Version 1 has one figure for all of the kernel's memory, which now counts only once the kernel has been failing for a second to make room.

**Not chosen:** dropping the caches and measuring again, as the pager does. The job refills them meanwhile, a new file's inode stays until it is written back,
and on v1 the only way to ask sends the whole container to swap.

**Cost.** On v1, kernel memory that cannot be dropped can take a container up to an eighth and 64 MiB past its total before it is killed.

**Tests.** `test_what_the_kernel_can_drop_does_not_count_toward_the_total`, and `AdviserPolicy.CountsWhatTheKernelCanDropOnlyOnceItHasGivenUp`.
