# Bug 2030: a job that filled a memfd through populated windows had its limit lifted

Status: partly fixed. Found by: an independent check of jobs. One kept 1 GiB resident under a limit of 128 MiB.

**Cause.** A resident size yields to [one large `fallocate`](bug-370-one-large-fallocate.md). The agent took any file for that which gained blocks while its size and times stood still, and while unmapped shared memory grew.
`MAP_POPULATE` does the same. And reclaim, which unmaps pages, could make a sparse memfd pass for such a call when it was first seen.

**Fix.** A call needs a caller. Between two readings the file must have gained pages while some thread that has it open was busy, and took next to no faults. A `fallocate` takes none, and a mapping one for each page.
[A first fix](bug-2231-fallocate-beside-faults.md) counted the faults of the whole cgroup.

**Cost.** A call is believed a millisecond later, and the threads of a process that has a sparse or growing tmpfs file are read while shared memory grows.

**What is left.** The mistake remains if the filling process also has a thread that computes without faults, or if shared memory has huge pages, which is not the default.
The call itself cannot be seen: `/proc/PID/syscall` and `stack` say nothing of a running thread, and a probe of the file's lock would wait for it.

**Test.** `holds_the_limit_while_it_fills_a_memfd_by_windows` in `swap/jobs.sh`. Expected to fail: `test_a_job_that_fills_a_memfd_by_windows_beside_a_busy_thread_keeps_its_limit`.
