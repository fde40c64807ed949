# Bug 829: in a full pool, a killed job never ended

Status: fixed. Found by: an independent check of the swap server.

**How it showed.** A minute after `SIGKILL` the job was still in `wbt_wait`, and held the whole pool.

**Cause.** Its thread was reclaiming, behind writes that waited for room. Only its own exit could make that.

**Fix.** Once an area's writes have stood still for a second, a thread of the server looks for a killed thread that is in reclaim, and has those writes fail.
It needs no agent, and serves processes that are in no container too.

**Not chosen:** `process_mrelease`, which frees no shared memory, and no room unless the kernel can be swept.

**Cost.** While writes stand still, the state of every thread on the host is read twice a second. All of an area's writes fail, not only that job's. On cgroup v1
that can fail a system call of another waiting container, if it lasts: see [bug 830](bug-830-ending-container-blocks-all-cgroups.md).

**Tests.** `test_a_job_that_is_killed_in_a_full_pool_ends`, and `WriteGateTest.WritesThatAreOnlyLateGiveWayToAnEnding`.
