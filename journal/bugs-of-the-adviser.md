# What became of the adviser's bugs

[Leaving limits to their owners](owners-limits.md) took the known issues from 76 rows to 40. The aim was under 25, and is missed: most of the rest are in volumes, donors and renewals, which that change does not touch.
This page accounts for every row that went.

## Fixed

| bugs | |
|---|---|
| [970](bug-970-callers-are-paged.md) | `run` opens no cgroup above its own. Beneath a closed one it moves to `spillway.slice`, or is refused. |
| [1400](bug-1400-a-program-reads-eight-times-its-limit.md) | `memory.max` is never raised, so a program reads its owner's limit. |
| [1060](bug-1060-limit-stays-raised-without-an-agent.md), [1210](bug-1210-reload-kills-an-edited-unit.md), [1214](bug-1214-stop-limits-a-namesake.md), [849](bug-849-pod-limit-stays-raised.md) | No limit is raised, so none has to be given back to a container, a unit or a pod. |
| [851](bug-851-owners-ban-is-lifted.md), [1313](bug-1313-guarantee-after-a-downgrade.md) | An owner's `memory.swap.max = 0` and an inner `memory.min` are never written. |
| [1100](bug-1100-inner-runaway-killed-the-whole.md), [1282](bug-1282-inner-file-runaway.md), [1314](bug-1314-inner-cousins.md) | The cgroups inside a container keep their own limits, and the kernel picks the victim. |
| [1280](bug-1280-inner-guarantee.md) | A container that cannot page is let grow to its limit, and does not wait. What is left while no agent runs is bug 1470. |
| [1286](bug-1286-ban-on-writeback.md), [1315](bug-1315-inner-ban-on-writeback.md) | Zswap is off while swap is on, so a ban on its writeback stops nothing. |
| [1350](bug-1350-unread-sockets-get-a-server-killed.md) | `run` does not kill for sockets, and `memory.high` makes room for them. Without that the server crawled for good. |
| [1066](bug-1066-no-kill-at-the-total-without-an-agent.md) | `run` kills at the total by itself. |
| [1283](bug-1283-fallocate-beside-a-cpuset.md) | A large `fallocate` is seen by its file's growth, from any processor. |
| [463](bug-463-signals-wait-while-frozen.md), [1285](bug-1285-frozen-init.md), [325](bug-325-a-late-child-stays-immune.md) | Nothing is frozen, or shielded from the OOM killer. |
| [1290](bug-1290-crawls-past-its-own-limits.md), [1193](bug-1193-loan-past-own-limits.md) | `memory.swap.high` is not used. A job's own two limits are a total, which also bounds its loan. |
| [1244](bug-1244-loan-past-swap-size.md) | No job is frozen with its loan. |

## Gone with what users could do

| bugs | |
|---|---|
| [273](bug-273-a-pager-for-each-of-a-containers-cgroups.md), [300](bug-300-a-container-whose-cgroups-have-no-limit.md) | Containers are found by their allowance, not by guessing which cgroup is one. Under `attach_under`, one that has no allowance and no process in its own cgroup still gets none. |
| [1197](bug-1197-limit-raised-under-a-busy-loan.md), [1287](bug-1287-total-lowered-twice.md) | On cgroup v1, no container but a job of `run` has a loan or a resident size. |

## Now the kernel's ordinary behaviour

They happen as on any swap. [The limits](../docs/limits.md#any-swap) have those that a user is likely to meet.

| bugs | |
|---|---|
| [1020](bug-1020-limit-written-while-no-page-can-leave.md) | A `memory.max` under what is resident kills if no page can leave. |
| [828](bug-828-reader-of-an-ended-jobs-file.md), [1021](bug-1021-file-of-a-removed-cgroup.md) | The reader of a removed cgroup's file is charged for it. |
| [1401](bug-1400-a-program-reads-eight-times-its-limit.md) | Without an agent, or under the least limit, reclaim can give up and kill. |
| [1276](bug-1276-killed-before-swap-is-on-again.md) | While swap is off, a container is killed at its limit. |
| [461](bug-461-limit-cannot-be-raised-far.md), [1198](bug-1198-update-without-swap.md) | On cgroup v1, a limit must stay under the one for memory and swap together, and that above what is used. |

## Still open, but in one row

Each of these shares what a user sees and how to avoid it, which accounts for eight rows: 1064 and 838; 842 and 1012; 1373, 1374 and 1424; 360 and 444; 839 and 1247; 140 and 1372; 1186 and those of slow processors.

## Worse than before

| bug | |
|---|---|
| 1064 | On cgroup v2, a container whose neighbour has used up `swap_size` was frozen. It now creeps on under `memory.high`, and is killed if that lasts. |
| 365 | On cgroup v1, a running agent froze a container before its calls could fail. Nothing does now. |
| 991 | `cluster up` closed the other cgroups on cgroup v2. It no longer does. |
| [1474](bug-1474-failed-writes-can-kill-a-neighbour.md) | New, by reasoning. |
| 460 | On cgroup v2, nothing holds a job of `run` to its size during a renewal. |
| [1470](bug-1470-no-kill-without-an-agent.md) | New, in place of the hangs above. |

[Bug 1472](bug-1472-strict-overcommit-comes-late.md) is newly listed, but is not new.
