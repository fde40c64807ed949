# Bug 2282: the agent kept paging out a process that had been moved out of its job

Status: fixed, and never released. Found by: an independent check of the fix of [bug 1800](bug-1800-dead-pages-in-the-swap-cache.md). The process was held at 1 MiB resident of 96.

**Cause.** Its pages stay charged to the ended job's cgroup. Its faults read ahead into the swap cache, which the agent took for dead pages, and a reclaim takes the living ones too. A reader of a left tmpfs file would have fared alike.

**Fix.** The agent reclaims no cgroup that has mapped anonymous pages, and one that has resident files four times at most.

**Cost.** Dead pages beside those wait until the process or the files have gone, or for a renewal.

**Tests.** `EndedJobTest`, among the unit tests.
