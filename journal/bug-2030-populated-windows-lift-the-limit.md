# Bug 2030: a job that filled a memfd through populated windows had its limit lifted

Status: fixed, but for shared memory in huge pages. Found by: an independent check of jobs. One kept 1 GiB resident under a limit of 128 MiB.

**Cause.** A resident size yields to [one large `fallocate`](bug-370-one-large-fallocate.md). The agent took any file for that which gained blocks while its size and times stood still, and while unmapped shared memory grew.
`MAP_POPULATE` does the same. And reclaim, which unmaps pages, could make a sparse memfd pass for such a call when it was first seen.

**Fix.** Only shared memory counts that the cgroup's faults and page-ins do not account for. A `fallocate` takes no fault, a mapping takes one for each page, and unmapping adds no page.

**Cost.** A `fallocate` goes unseen while the job's other threads fault in pages as fast as it allocates.

**What is left.** Where shared memory has huge pages, which is not the default, one fault brings 512 pages, and the mistake remains.
The call itself cannot be seen: `/proc/PID/syscall` and `stack` say nothing of a running thread, and a probe of the file's lock would wait for it.

**Test.** `holds_the_limit_while_it_fills_a_memfd_by_windows` in `swap/jobs.sh`.
