# Bug 1090: a job that fits its limit is killed for parts of huge pages that it has unmapped

Status: fixed. Found by: an independent check of the fix of [bug 826](bug-826-killed-for-unmapped-pages.md).

**How it shows.** On cgroup v2, a job of 57 MiB fills buffers of 2 MiB and unmaps most of each. It passes in a plain cgroup of 64 MiB, and is killed under that limit with a total of 80.

**Cause.** A huge page stays charged whole until reclaim splits it. Meanwhile live pages go to swap, and both count. `Meter::usage` excuses unmapped memory on v2 only as far as it is swap cache.

**Fix.** As on v1, all that is charged but is neither mapped, nor a file's, nor the kernel's own counts only once reclaim has had its turn.

**Cost.** Pages that are kept unmapped, as in a pipe, count only toward the limit.

**Test.** `swap/test_trimmed_huge_pages`.
