# The ways in: an allowance in the runtime's own record

Containers used to come by an OCI hook, or by the agent's search of a cgroup, and the agent then wrote their cgroups. For Kubernetes the DaemonSet edited containerd's
configuration and restarted it. Whatever the runtime or systemd wrote later undid those writes, and a stop of the service left containers with eight times their limits.
[Once limits were their owners'](owners-limits.md), opting in had to be something that the owner's own tools keep.

## Pods

| option | |
|---|---|
| The kubelet's `LimitedSwap` | No code. But only Burstable pods get swap, all of them do, none chooses how much, and they can no longer be resized in place. |
| `memory-qos`, of containers/nri-plugins | Neither Debian nor conda-forge has it. By a reading of it, it acts only at creation, and the kubelet sends `memory.swap.max = 0` again with each resize. |
| An OCI hook, as before | It needs the edit and the restart, and writes behind the runtime's back. |
| **A plugin of our own** | About 800 lines of C++ and 125 of protobuf. The framing is two headers, so no ttrpc or gRPC library is needed. |

It is a service of its own, and not part of the agent, because a resize while no plugin is connected closes swap to a pod that is using it. The agent can be away for minutes; the plugin for a second,
after which it gives each container what it has missed. It is not a pod, since the kubelet would start other pods beside it after a boot.

It leaves `memory.high` to the agent, but for `spillway.memory`. A margin in containerd's record would be the owner's, which the agent never lifts, so a leak would be throttled for ever and not killed.

`spillway.total` and `spillway.memory` still mount a file over what the container reads as its limit. That is one more entry in the runtime's record, and without it a JVM in a Guaranteed pod would never use its total.

**The default allowance is twice the limit.** A job of twice its limit is the largest that Spillway is meant for, and only half of an allowance is sure. It was seven times.
`borrow-limit` and `disk-limit` are refused: the first let 147 MiB out when set to 1Mi, and no swap device knows whose page it holds.

## Everything else

Docker and Podman give every container that has a limit an allowance by default, so an allowance alone cannot be the opt-in. A closed slice is.

| how to close the rest | |
|---|---|
| A drop-in for every service and scope | It outranks the unit's own file, and so Docker's `--memory-swap` too. Only Slurm hosts use it, for services, since Slurm 22.05 cannot leave `system.slice`. |
| Drop-ins for four slices, shipped in the package | A host with swap of its own would lose it by installing the package, though it only lends. |
| **The same, written under `/run` before swap comes on** | Chosen. systemd keeps them through reloads, and nothing polls. |

The cost: a service or container cannot opt in where it stands, and must name `spillway.slice`. Podman's annotations went with the hook, since a hook cannot move a container out of `machine.slice`.

## Stopping

A stop of the agent leaves swap on, which removed the scripts that told a stop from a restart, a crash and a failed start. Turning swap off changes no limit, so it can be refused.

The kubelet's slice and runc's scopes have no default dependencies, so systemd leaves pods running until the network has gone. The shutdown therefore stops them itself.
It gives up unreachable pages only once no cgroup with pages in swap has a process (bugs 1080 and 1231).

A drain at a stop waited its whole ten minutes for 76 KiB that had nowhere else to go. It now ends after 30 s in which nothing has left. The cost is that a borrower that is paused for longer finds a donor gone, as after a crash.

## The upgrade

The earlier DaemonSet gave containerd a hook for *every* container, which containerd keeps until it restarts. Without `spillway hook`, no container could have started on an upgraded node.
That hook does nothing if its program is missing, so the program moved from `bin/` to `sbin/`, and containerd is left alone.

Closing a slice would kill what the earlier release is paging inside it, so such a slice stays open until swap is next turned on.

## What was run

All in emulated guests on crowded cores, in parts, and each once. Neither `make test-kubernetes` nor `make test-package` has been run whole.

| | passed | not reached |
|---|---|---|
| Kubernetes | Installing, the order at boot, the three forms, outsiders, leaks, resizing, the summary API, `emptyDir`, the admission policy, mistakes, no agent and no plugin, eviction, removal, and the upgrade from 2642cefe. | Bursts and forks, the offer, a new secret, whole classes, an upgrade to a later version, a bad setting, and the cgroupfs driver. |
| the package | Installing, `run` from a session, Podman, Docker as far as its `update`, and Slurm. An upgrade from 2642cefe replaced the server and gave Podman's container its limit back. | The rest of that upgrade, Podman's `memory.high`, Docker's `OOMKilled`, stopping the swap, a hopeless drain, and removal beside a paged job. |
| the units | A host with swap of its own, and slabs through a restart. With smaller jobs than the tests have, shutdowns with a pod and with dead donors. | The other scenes of `test_service.py`. On a third of a core, two timed out while their jobs filled. |

## Wrong guesses

- A pod that had never opted in ended as `Error`, not `OOMKilled`, though the kernel had killed it. With the systemd driver the cgroup can be gone before containerd 2.1 reads its events. In these slow guests it was, three times of three. The test keeps a second process in the cgroup.
- The agent read the running kubelet's flags, and at boot none runs yet. It now remembers the last command line, and reads the files that this names afresh.
