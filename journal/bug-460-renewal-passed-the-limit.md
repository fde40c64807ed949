# Bug 460: on cgroup v2, a renewal took containers past their limits

Status: fixed while pages can leave; open in a full pool. Found by: [an independent check of the limits](limits-checked.md#bugs).

**How it showed.** With the agent paused, `swap renew` took a job with a limit of 16 MiB to 65.

**Cause.** `memory.high` throttles only the container's own threads, and not `swapoff`. Nor does a signal stop that in the middle of a process.

**Fix.** The renewal itself reclaims from a full container. While one is 1/32 or 2 MiB past its throttle, the server holds back the reads of the areas that are being emptied.
The same job's peak now stays at 13.4 MiB.

**Cost.** Faults in those areas wait too, for up to 0.1 s each. A container that has not come down after 2 s is let be at that size, so that it cannot hold up the others for good.

**A passing lack of room.** The check of the promises saw jobs reach 154 MiB under a limit of 48, on cgroup v1. Donors had withdrawn their offers for 2 s while the local disk was full.
Half a second without room counted as a full pool for 3 s more, so a renewal that began when there was room again turned every area off. Now it takes 5 s without room.
That costs a job whose dead pages have filled the pool about 3 s more of waiting.

**What is left.** In a full pool the limit gives way, and nothing can prevent that where no sweep works. The kernel discards nothing of an area until all its live pages have left,
and those have no place but their containers. The only other choice is to leave the job waiting for good, which was [bug 840](bug-840-own-dead-pages-fill-the-pool.md).

**Tests.** `test_a_renewal_keeps_a_container_to_its_limit_without_an_agent`, `renewal_holds_the_limit` and `test_limits_do_not_give_way_to_a_passing_lack_of_room`.
`test_a_renewal_in_a_full_pool_keeps_a_job_to_its_limit` is expected to fail.
