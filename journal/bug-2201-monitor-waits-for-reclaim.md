# Bug 2201: the monitor's only thread could wait for the swap device

Status: fixed. Found by: a review of the code. It has not been seen on a real cgroup.

**Cause.** The monitor lowered `memory.high` itself if the container was 4 MiB under the new value. If it grew in between, the write reclaimed, and with a stalled device no container was watched.

**Fix.** A passing thread makes every write that lowers a hold. Where the container seems to fit, the monitor waits for it for 100 ms at most.

**Cost.** One thread is started for each such write.

**Test.** `LimitWriter.NeverWaitsForALowerHoldThoughTheCgroupSeemsToFit`, in which a lease on a plain file holds the write up.
