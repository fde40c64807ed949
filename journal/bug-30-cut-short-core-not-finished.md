# Bug 30: A core that the kernel had cut short was not finished

Status: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** The kernel gave up on a core for want of memory. The pager logged "the file cannot be found", and left it short,
with zeros for the cold pages.

**The cause.** The pager knew a core by the process's name page, which comes last in the file.

**The fix.** A core that ends before that page is known by its first note: the id, instruction pointer and stack pointer of the thread
that dumped. It must also be under a minute old. One that the process's own limit has cut short gets its cold pages, and keeps its warning.

The review's case has a core of 144 MiB on tmpfs under a limit of 64. Since bug 32 the pager writes no more into memory than a
container can spare, if it has a total; a larger core is marked as invalid, and the log says why. That case's container has no total, and gets its whole core.
What the pager adds to such a core is not counted in the limit. Counting half the limit was tried: with the kernel's own part of the core, that
left the container no room, and it crawled in 3 of about 50 runs.

**What remains.** A core has zeros for cold pages, and a warning that gdb shows, if the pager was paused for as long as the dump took. The same
goes for a core that is piped to a program although the pager meant to ban it. The kernel does not wait for a userfaultfd while it dumps. Nothing
was tried. It may not be impossible: a helper that was always traced would keep the memory, and hold back the parent, until the pager had acted. But then every exit would wait for
the pager, and no debugger could attach to all the threads.

**The cost.** A container without a total can take its host's memory through cores on tmpfs, as it could before bug 32's fix.

**Tests.** `test_a_core_that_the_kernel_cut_short_is_finished`, with private and with shared memory, failed on the old code and passes.
`test_without_a_total_a_core_on_tmpfs_is_whole` has a core that is larger than the limit.
`test_a_dump_that_the_pager_slept_through_is_whole` shows what remains, and is expected to fail.

**Also seen,** in 4 of 70 runs under heavy load: a running pager was too late for a dump of shared memory, and said so in three of them. The thread that
seizes the dumping one began at ordinary priority, and now begins at real-time priority. That is a guess: 48 runs on crowded cores passed both with and without it.
