# Bug 1066: under the swap engine, a container can pass its total while the agent is away

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: [a reading of the promises](weakened-promises.md).

**How it shows.** With the agent paused, a job with a total of 24 MiB grows to 49, against G7.

**Cause.** The adviser does the killing. The kernel's own stop is an eighth and 64 MiB higher, since its counts include what the total leaves out.

**A failed attempt.** To put that stop 1 MiB above the total. On cgroup v2 the job still held 23 MiB beside 25 in swap. There swap is limited apart from memory, and needs room for a copy of
every resident page, so the two limits cannot add up to the total. Cgroup v1 was not tried.

**Test.** `total_holds_without_an_agent` in `swap/test_known_gaps`, an expected failure.
