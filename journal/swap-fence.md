# Paging nothing but the containers that are opted in, and stopping the service

**The problem.** Swap is the host's. Once it is on, any cgroup at its limit uses it, and so does global reclaim. That sends
strangers' pages to other hosts, and once kept `cluster down` from turning swap off.

## Closing swap to others

| option | |
|---|---|
| `vm.swappiness = 0` on v2 | It has no swappiness for each cgroup, so containers would not swap at their limits either. Not tried. |
| `MemorySwapMax=0` on systemd's slices, by drop-ins | It bars the containers beneath them, and `run` nests in its caller's session. It also outlasts `swap off`. Not tried. |
| Zero on every leaf | Every new cgroup is open until it is noticed, and noticing means walking the whole tree. Not tried. |
| **Zero as high up as can be** | Chosen. A new cgroup is closed from its birth, unless its parent is on the way to a container. Only those few folders are listed, four times a second. |

Inotify would not close that last gap: runtimes and systemd write the file after the `mkdir`. `attach_under` with a slice of its own
avoids it, since `system.slice` then stays closed whole.

On v1 swappiness binds nothing beneath a cgroup, and is copied at `mkdir`. So one pass suffices, and the cgroups made meanwhile get
their parent's own value at the end.

Beside the host's own area there is no good choice, as the kernel cannot keep a cgroup to one area. Others either lose their swap or
go to donors. The first keeps the promise; `page_whole_host` gives the second.

## A cgroup whose pages do not fit

The first try explained `ENOMEM` after the fact, and found no such cgroup, on 6.1 and 6.12 alike. On 6.12 the kernel's log showed why:
`swapoff` had had the cgroup's OOM killer end the process. So the check comes first, and the program lives.

## The unit

| option | |
|---|---|
| A second unit with `StopWhenUnneeded` | Its stop comes after `systemctl stop` has returned, and so races with the package's removal. It would also turn swap off when the agent has crashed too often. Not tried. |
| **`ExecStopPost`, if the unit's job is a stop** | Chosen. A restart and an upgrade have a job of another type, and a crash has none. |

The agent's mounts are private, so a unit of its own mounts the ramfs. The loop transport's FUSE mounts stay private. When the
server and standby die after the agent has been restarted, that namespace ends, and the kernel calls the backing file `/`. The devices
were then not known for ours, **the dead areas stayed on,** and later page-outs failed. The first check of this passed wrongly, since
`/proc/swaps` had dropped the `/dev` for which it looked.

Removing the package at first **killed a paged service** after all its pages had come home. The removal reloads systemd, which wrote
`MemoryMax=` back over the raised limit. So the stop tells systemd of each limit that it has raised. `spillway swap off` by hand does not.
