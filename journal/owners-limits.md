# A container's limits belong to its owner

**The problem.** The adviser raised `memory.max` and held the limit itself. So it had to rebuild the OOM killer and the hierarchy from outside, by polling, with a guard on fanotify,
a freezer, drop-ins for systemd and a fence. Most open bugs came from that, and some were wrong answers in plain use: a JVM under 200 MiB took a heap of 1,202, a kill was no OOM kill,
and a resize killed a pod. Its last commit is 5f660645.

**The choice.** The kernel enforces and kills. Spillway keeps what [the gate](gate.md) found necessary, and no more: MGLRU off, `memory.high` 1/16 under the limit, a reader of `memory.stat`, bounded queues, and a
`swap_size` that covers the allowances. `src/limits` has the few writes, and `src/monitor` the watch.

## The margin must not outlive its use

`memory.high` slows a container down by the square of its excess. At the end of a margin of 1/16, each 256 KiB costs about 0.28 s. So by the kernel's formula, a job that has used up its allowance would crawl for some 25 s for each GiB
of its limit before it got its OOM kill. And a margin that stayed behind a raised limit would hold the container at its old size.

| option | |
|---|---|
| Write it once, and leave it | Both faults above. Not tried. |
| List the reasons for which pages cannot leave | Allowances on ancestors, locked and pinned pages, `noswap` tmpfs, inner cgroups: the list that the adviser never finished. |
| **Lift it when the container is stuck, whatever the reason** | Chosen. It keeps asking for memory past the margin, and for half a second nothing is written and nothing moves. A wrong verdict only gives it a plain limit. Cgroup v1's `oom_kill_disable` is lifted by the same rule. |
| Keep it while the agent is away | Without a reader it saved little in the gate: 12 kills in 24, against 15. |
| **A child that drops all margins when the agent's pipe closes** | Chosen. It covers a crash, and needs no service manager. |

`run` kills by the same rule, and there a wrong verdict costs a job. So it counts only the time between refusals: a container can come to rest past `memory.high` with nothing being written.

## ZGC

The plan was that `memory.high` would let one large `fallocate` through, as a soft limit. By the kernel's source it does not: reclaim at `memory.high` meets the call's pages just as it does at `memory.max`, and `shmem_fallocate` then gives up.
So something must still see the call. The adviser read kernel stacks for a function's name, from the caller's processor. It is enough that a memfd or tmpfs file gains blocks while its size and its change time stand still.
Only a resident size yields, since that is Spillway's to raise.

## What else was weighed

| | choice | why |
|---|---|---|
| The total outside `run` | An allowance of twice the overrun | With once the overrun, a job of 58 MiB was killed in 32 + 32: hot pages kept their slots. |
| Closing other cgroups on v2 | None. A host whose `system.slice` is open only lends | Closing once would bar `run` beneath the closed cgroups, and opening a way down is the fence again. `cluster up` on v2 therefore pages bystanders at their limits. |
| The same on v1 | The one pass over swappiness stays | It needs no upkeep, and no owner keeps that setting. |
| Threads that reclaim ahead | Gone | They [gained no wall time](reclaim-ahead.md), and the policy now makes the room. On v1, sleepers are woken within 10 ms, not 500. |
| The managed compressed tier | The kernel's plain zswap | It [gained nothing](compressed-tier.md), and on v1 it lowered owners' limits. |
| Finding stuck endings | A killed thread in state D whose cgroup has writes under way | It replaces the names of kernel functions. |
| Records | A label, written when a container asks | Cgroup v1 has no allowance to find a job by, and after a crash `memory.high` cannot tell a resident size from a loan. |

## Wrong turns

- Four threads that each wrote the lower `memory.high` each reclaimed the whole excess: of 140 MiB under a resident size of 100, all left. They now go in steps of 4 MiB.
- A thread that sleeps outside any system call was taken to wait for a page-in. It is as often in reclaim, so that counts only while no page moves either way.
- A large `fallocate` was first taken to have ended after 200 ms with no growth, and was counted only from its second sighting. Real ZGC then failed to start in a starved guest. A pause may now last 3 s, and the first sighting counts.
- On cgroup v1 a loan counted as back once the limit had been seen at its old size. But a slower thread could still write an earlier step, which raised the limit again, in 2 of 13 calls on a crowded host. It now counts only when no thread is left.
- `swap off` gave up at the kernel's first `ENOMEM`, though all pages fitted. That was seen once, just after a job was killed, and the cause was not found. It now lifts the holds again and makes up to five attempts.
