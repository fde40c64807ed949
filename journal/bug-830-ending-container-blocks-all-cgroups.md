# Bug 830: a container that ended while page-outs waited blocked every cgroup

Status: fixed on cgroup v2. Found by: an independent check of containers.

**How it showed.** With donors paused and no local disk, a paged container exited. For the next 40 s no container could start, paged or not.

**Cause.** One of the adviser's threads waited for the device inside its write to `memory.reclaim`. The runtime's `rmdir` waited for that write, and held the lock of all cgroups.

**Fix.** That of [bug 829](bug-829-killed-job-keeps-a-full-pool.md), which also looks for such an `rmdir`. Cgroups are blocked for a second or two.

**What is left.** On cgroup v1 this is done only for writes that lack room, for the reason given there.

**Test.** `test_a_cgroup_that_is_being_reclaimed_from_can_be_removed`. `test_a_killed_job_ends_within_30_seconds_on_cgroup_v1` is expected to fail.
