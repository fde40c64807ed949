# Bug 830: a container that ended while page-outs waited blocked every cgroup

Status: fixed. Found by: an independent check of containers.

**How it showed.** With donors paused and no local disk, a paged container exited. For the next 40 s no container could start, paged or not.

**Cause.** One of the adviser's threads waited for the device inside its write to `memory.reclaim`. The runtime's `rmdir` waited for that write, and held the lock of all cgroups.

**Fix.** That of [bug 829](bug-829-killed-job-keeps-a-full-pool.md), which also looks for such an `rmdir`. Cgroups are blocked for a second or two.

On cgroup v1 that was at first done only for writes that lacked room, since minutes of failed writes would fail other containers' system calls. With the fix of
[bug 1095](bug-1095-killed-job-ends-late-on-v1.md) they fail for a second or so, and it is done for all.

**Cost.** On v1 a small container that waits in a system call at that moment might get `ENOMEM`. That was looked for and not seen: in six guests and four runs on the development machine,
a job was killed behind paused donors, beside three of 8 to 64 MiB that waited in `read`. It ended within 2 s, and all 30 calls succeeded.

**Tests.** `test_a_cgroup_that_is_being_reclaimed_from_can_be_removed`, and `test_a_killed_job_ends_within_30_seconds_on_cgroup_v1[silent_donors]`.
