# Bug 825: a job that fitted its total was killed for memory that it had given back

Status: fixed. Found by: independent checks of real programs and of containers.

**How it showed.** A job with at most 64 MiB in use freed by `MADV_FREE`, and was killed at a total of 80.

**Cause.** Such pages stay charged until the kernel wants the room, and counted toward the total.

**Fix.** The kernel keeps them on its lists of file pages. So what those lists hold beyond files is left out, as in [bug 824](bug-824-killed-for-cached-names.md).

**Cost.** A page that is written again counts only once reclaim has met it. The limit bounds those. Locked file pages are on no such list, and hide as much freed memory.

**Test.** `test_what_the_kernel_can_drop_does_not_count_toward_the_total`.
