# Bug 1283: a large `fallocate` fails if the agent is kept to other processors

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: an independent check of the fixes to the adviser. It is a gap in the fix of [bug 370](bug-370-one-large-fallocate.md).

**How it shows.** The agent's cgroup has a `cpuset.cpus` of 0, as from `AllowedCPUs=` on a host's services, and a job runs on processor 1.
Its `fallocate` of 400 MiB in a tmpfs, under a limit of 256, fails with `ENOMEM` though the agent runs. Without the cpuset it succeeds. That breaks B7. ac820ce has it too.

**Cause.** The kernel shows no stack of a running thread, so `kernel_stack_of` moves to that thread's processor. The cpuset forbids that, and an unknown stack counts as no call.

**An attempt, not kept.** A running thread whose stack cannot be had counted as a caller. The call then succeeded, and two jobs that filled shared memory in other ways kept to their limits.
But only the times of its files would then keep any busy job on such a host from 256 MiB more than its limit, and the change came too late for an independent check.

**Test.** `swap/test_fallocate_beside_a_cpuset` is expected to fail.
