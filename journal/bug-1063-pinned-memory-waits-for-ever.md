# Bug 1063: under the swap engine, a container that pins more than its limit waits for ever

Status: open. Found by: [a reading of the promises](weakened-promises.md).

**How it shows.** `fio` registers 48 MiB of buffers under a limit of 32. After 120 s it is still "waiting for swap". Locked memory would get it killed, with the reason.

**Cause.** A cgroup's counters do not tell pinned pages from pages that can leave.

**A failed attempt.** To count its processes' `VmPin` as locked, once it had waited for a second in which swap had room and no page was being written. That job was then killed.
So was a healthy one whose loan was called ([bug 1240](bug-1240-killed-for-a-loan-with-pinned-memory.md)). And `VmPin` has a page once for each ring that has registered it, and has hugetlb pages too, so it cannot
justify a kill. It has been undone.

**Test.** `pinning_more_than_the_limit_ends_in_a_kill` in `swap/test_known_gaps`, an expected failure.

**Without the adviser,** `run` should kill a job that is stuck for ten seconds. In one run, on crowded cores, it was still shown as spilling after 120 s.
