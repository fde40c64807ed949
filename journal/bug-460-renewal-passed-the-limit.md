# Bug 460: on cgroup v2, a renewal took containers past their limits

Status: fixed while pages can leave. Found by: [an independent check of the limits](limits-checked.md#bugs).

**How it showed.** With the agent paused, `swap renew` took a job with a limit of 16 MiB to 65.

**Cause.** `memory.high` throttles only the container's own threads, and not `swapoff`. Nor does a signal stop that in the middle of a process.

**Fix.** The renewal itself reclaims from a full container. While one is 1/32 or 2 MiB past its throttle, the server holds back the reads of the areas that are being emptied.
The same job's peak now stays at 13.4 MiB.

**Cost.** Faults in those areas wait too, for up to 0.1 s each. A container that has not come down after 2 s is let be at that size, so that it cannot hold up the others for good.
In a full pool the limit gives way: see [bug 840](bug-840-own-dead-pages-fill-the-pool.md).

**Tests.** `test_a_renewal_keeps_a_container_to_its_limit_without_an_agent`, and `renewal_holds_the_limit`.
