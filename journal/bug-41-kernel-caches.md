# Bug 41: an 8 MiB program was killed for the kernel's cache of file names

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** A small program looked up two million names. The pager paged all of it out, and then killed the container as
full of what cannot be paged.

**Cause.** The kernel drops such caches only at the hard limit, which the pager keeps the container from reaching. They counted as
unpageable, and towards the total.

**Fix.** When room is short and the kernel's memory has grown by an eighth of the limit, the kernel is asked to drop its caches
(`KernelCaches`); again each second while the container is full; and before a kill for the total. No kill as hopeless is made
while that is under way.

**Cost.** On cgroup v1 the only way to ask drops the container's page cache too. Not measured.

**Test.** `test_a_small_program_is_not_killed_for_the_kernels_cache_of_names` in `tests/pager/test_kernel_memory.py`, with and without
a total; both fail on b583d3d.
