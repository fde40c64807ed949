# Bug 25: `SIGBUS` with no fault, after a failed `mmap(MAP_FIXED)` or in a forked child

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** The pager called cold pages lost wherever it could not tell what a call had done: after a call that failed over nothing but cold
pages, in a child forked beside a discard or `MREMAP_DONTUNMAP`, and in one forked without glibc where no cgroup could be frozen.
The limits listed these. An independent tester added a `munmap` that fails on a seal.

**Fix.** [Markers](bug-01-calloc-returns-old-bytes.md), which a failed call leaves and a child inherits. Forks that overlap all wait until their
maps are made; before, all but the last were let go unseen.

**Cost.** As for bug 1. A paged process has one more page of address space, by which the pager tells such children apart.

**Tests.** `fail_to_map_then_merge` and `fork_during_mremap_dontunmap` no longer accept `SIGBUS`. They fail on b583d3d, as do
`fail_to_unmap_beside_a_seal` and `test_a_bare_fork_needs_no_cgroup_that_can_be_frozen`.
The review's four programs each held four times, three of them on crowded cores.
