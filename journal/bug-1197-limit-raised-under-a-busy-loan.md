# Bug 1197: on cgroup v1, raising the limit of a busy job that uses a loan can take minutes

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: an independent check of programs and containers.

**How it shows.** A busy job with a limit of 32 MiB uses a loan. Its owner writes 40 MiB. In an emulated guest the write returned after 17 s to 6 minutes; on real processors, at 200 and 250 MiB, after 4 to 5 s.
With the loan called first, it returns at once.

It needs no loan: a write that lowered the limit of a job that scans its memory, from 48 MiB to 24, had not returned after 60 s.

**Cause.** To the kernel that limit is lower than the one in force, so the writer reclaims until the job is under it. The job takes the room back meanwhile, and the adviser sees nothing until the write has ended.

**A failed attempt.** The guard froze a container with a loan from the opening of its limit for writing until the close. The write then returned in 6 s.
But a writer inside the container froze itself and the job for good, and the job stood still for as long as anybody held the file open. The kernel tells of no write before it has ended.

**Test.** `swap/test_limit_raised_under_a_busy_loan`, an expected failure.
