# Bug 1280: a container hangs for good if a cgroup in it has a `memory.min`

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: fixed while an agent runs. Found by: an independent check of programs and containers.

**How it shows.** On cgroup v2, a service inside a container has a `memory.min` of 96 MiB, as from systemd's `MemoryMin=`. It uses 48, under a total of 256 and a resident size of 32.
The container is frozen and shows "waiting for swap", with nothing in swap and all of it free. Without that setting it runs. That breaks B7. On ac820ce it crept past its limit instead, with nothing in swap.

**Cause.** Reclaim at `memory.high` and `memory.reclaim` both honour the guarantees of the cgroups beneath. The adviser lifts their `memory.swap.max`, but not their `memory.min`.
It then freezes the container for having crept, as it does since the fix of bug 838.

**Fix.** Once what those guarantees protect is over three quarters of the resident size, the adviser lowers them to one page. It gives them back when it lets go. Smaller ones stay in force.

**Cost.** From then on such a service is paged like the rest of its container.

**Tests.** `swap/test_inner_guarantee`.
