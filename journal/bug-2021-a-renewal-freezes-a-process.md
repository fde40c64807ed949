# Bug 2021: a renewal freezes whole processes, and nothing says so

Status: open, and no fix has been tried. Found by: a trial on eight separate machines.

**How it shows.** On links of 2 to 3 ms, 2 of 24 runs of DuckDB had not ended after 400 s, and the status showed none as waiting.

**Cause.** `swapoff` holds a process's lock on its mappings while it reads its pages, a few for each round trip. One `mmap` queues behind it, and all faults behind that. The agent starts a renewal beside a job that only reads, since it counts no page-ins, and takes the renewal's own progress for the job's.

**To try.** Fetch ahead of `swapoff`, or move pages that only seem dead to local disk. Count page-ins as activity.

**Test.** `swap/test_jobs_beside_a_renewal`, which is expected to fail.
