# Bug 1063: under the swap engine, a container that pins more than its limit waits for ever

Status: open. Found by: [a reading of the promises](weakened-promises.md).

**How it shows.** `fio` registers 48 MiB of buffers under a limit of 32. After 120 s it is still "waiting for swap". Locked memory would get it killed, with the reason.

**Cause.** A cgroup's counters do not tell pinned pages from pages that can leave.

**A possible fix,** not tried. Count each process's `VmPin` as locked.

**Test.** `pinning_more_than_the_limit_ends_in_a_kill` in `swap/test_known_gaps`, an expected failure.
