# Bug 1290: a job past its own two limits crawls, and is not said to wait

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: a failure of `test_no_immunity_outlives_its_guard`, which waits for such a job and so fails now and then.

**How it shows.** On cgroup v2 a job may page out 12 MiB, and wants 48 more than its limit. It all but stops, and `spillway status` says "spilling". That held for 11 of 14 jobs after 10 s, and for one after 200.

**Cause.** Reclaim takes it past `memory.swap.high` while it still has room under its limit. The kernel then throttles it, so it is slow to reach the size at which the adviser freezes it.

**An attempt, not kept.** Without `memory.swap.high`, six of six jobs were said to wait within 4 s. But that is what slows a job at its share while the agent is away, and the change came too late for an independent check.

**Test.** `swap/test_crawls_past_its_own_limits`, an expected failure.
