# Staying under the limit on cgroup v2

Found by running the hazards on Debian's 6.12 kernel under qemu (`tests/pager/test_cgroup_v2.py`).

## `memory.high` is not a brake

The first design trusted `memory.high`, set a few MiB under the limit, and neither polled quickly nor
held processes still as it does on v1. Eight threads filling fresh memory were OOM-killed under a
32 MiB limit in every run.

- The first guess was that the warden lifted the throttle too soon: it took a slow adoption for
  there being nothing to evict. That was true, and was mended, but the kill stayed.
- Sampling the cgroup every 0.3 s showed usage go from 21 MB to the limit between two samples.
  Debian has transparent huge pages always on, and each thread takes 2 MiB before it is first slowed.
- By the kernel's formula the delay grows with the square of the *fraction* by which usage is past
  `memory.high`, and is skipped under 10 ms. So a gap of 8 MiB would do nothing at a limit of 1 GiB.

Now v2 has the same reserve and the same brake as v1, `memory.events` wakes an idle warden, and
`run` turns huge pages off under limits below 256 MiB. That helps but is not a cure: at 32 MiB, under
emulation on an overloaded host, the flood by `read()` was still killed now and then. At 256 MiB the
floods by `read()` and by stores survived the 25 s that they were watched, once each.

Raising `memory.max` by 8 MiB as soon as the brake level is reached was tried and dropped: two runs
in nine still failed, one of them before the limit had been raised at all. So the warden was probably
blocked, perhaps in registering a mapping whose lock a throttled thread held. That is unconfirmed.
What ended these kills in the end is told in [holding-the-limit.md](holding-the-limit.md).

**Always killed:** `MAP_POPULATE` of more than there is room for. It can't be stopped by ptrace, and
it holds the lock that registering needs; v1 just cuts it short. Gating `mmap` would be the remedy.

## The caller's cgroup is never empty

v2 gives a controller to a cgroup's children only while the cgroup holds no process, and a login
session's holds the shell. Refusing, with advice to use `systemd-run`, would have failed everyone's
first try. Making the container's cgroup beside the caller's would have escaped the caller's limits.
So the caller's processes move into a leaf while a container runs there, and then move back.
