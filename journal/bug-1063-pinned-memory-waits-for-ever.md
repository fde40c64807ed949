# Bug 1063: under the swap engine, a container that pinned more than its limit waited for ever

Status: fixed. Found by: [a reading of the promises](weakened-promises.md).

**How it showed.** `fio` registers 48 MiB of buffers under a limit of 32. After 120 s it was still "waiting for swap". Locked memory would get it killed, with the reason.

**Cause.** A cgroup's counters do not tell pinned pages from pages that can leave.

**Fix.** Its processes' `VmPin` counts as locked. That figure has a page once for each ring that has registered it. So it is read only of a container that has waited for a further second
while swap was open and had room, and no page of it was being written.

**Test.** `pinning_more_than_the_limit_ends_in_a_kill` in `swap/test_known_gaps`.
