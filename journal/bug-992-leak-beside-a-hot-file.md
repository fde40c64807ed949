# Bug 992: with a full pool and a hot mapped file, a leak hangs the host

Status: fixed. Found by: an independent check of the watchdog. The last release has it too.

**How it shows.** On a host of 512 MiB, a bystander reads a mapped file of 32 MiB at random, and a job leaks until its pool and the host are full. Nobody is killed
within a minute, or within 150 s, and a `sleep 5` takes 20 s or never ends. That breaks W9. Without the reader, or with swap off, the leak is killed within 10 s.

**Cause.** The file keeps `MemAvailable` at 25 MiB, above 1/32 of the host, so the watchdog never calls it exhausted. Yet nothing is reclaimed: the stacks show `kswapd` and the others
waiting to write to the swap device, again and again, so they never get to the file. Meanwhile 2,000 allocations stalled each second, in the one run that was watched.

**Fix.** A host that would be exhausted but for its mapped page cache is treated alike, once reclaim has been failing for 10 s. By then page-outs have failed twice,
which gives the kernel its chance to take that cache. They go on failing for as long as nothing is reclaimed.

It had been suggested to kill with no new stall, since `allocstall` stood still in an earlier run. That could kill on a full host where nobody wants memory any more.

**Cost.** The host stalls for those 10 s. Silent donors can now cost a process on a host whose only spare memory is mapped page cache, if the kernel frees none of it in that time.

**Tests.** `swap/test_leak_beside_hot_file.py`, and `MappedFilesPutOffAKillOnlyWhileTheyAreReclaimed`.
