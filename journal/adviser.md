# The adviser: holding two sizes with the kernel's own swap

**Problem.** Plain swap on cgroup v1 was OOM-killed in 28 runs of 108 ([speed](speed.md)). On v2, in guests, `memory.max` alone killed 10 jobs of 24
when the device was slow or stopped and its queue could hold the whole limit. A job that fits its total must wait, also while the agent is killed or
restarted, and no limit may be left lowered.

## Reclaiming from outside on v1

| option | |
|---|---|
| Lower the limit and put it back, as a first trial did | An agent that is killed or paused between the two writes leaves it lowered, and each write races with the container's owner. |
| `process_madvise(MADV_PAGEOUT)` | We would have to choose the pages, and it frees nothing by itself. |
| **Write `memory.force_empty`, and interrupt the writer with a signal** | The kernel reclaims in its own order and checks for a signal after each batch. No setting changes, and killing or stopping the agent is itself such a signal. Works on 6.1 and 7.3. Each call first drains every processor's page batches. |

## Waiting on v2

`memory.high` only slows a container, by at most 2 s for 128 KiB, so in a long stall it creeps up to `memory.max`.

| option | |
|---|---|
| `memory.max` at the total for good | Never kills, even with no agent. But programs size themselves by that file, and the limit is soft at all times. |
| Freeze the container | A long system call goes on allocating, calls return `EINTR`, and an agent that dies leaves it frozen. |
| **Raise `memory.max` only while the container is stuck** | With 16 MiB and the device stopped for 20 s, use reached 16.1 MiB on ublk, 16.4 on our loop device, and 18.0 on a plain loop device with a queue of 2,048. None was killed. It needs a live agent. |

The first two were not built then; [the first has since replaced this choice](no-page-can-leave.md). Not tried either: shortening the devices' queues to half the smallest limit, which needs no agent.

## Where the state is

A file beside the agent's socket would need cleaning up, and writing it can wait for a disk. An extended attribute of the cgroup is atomic, is in
memory and ends with the cgroup. `run` reads its report from there, and so can end while no agent runs.

## Found on the way

- **A container that fits can still page a little.** With swappiness 1, one run of a file scan paged out 13 pages, and others none. With 0 none would,
  but a container that outgrew its limit while the agent was away could then not swap at all.
- A thread that waits for a stalled device cannot be killed, and would keep a killed agent's sockets open. So reclaimers have descriptor tables of their own.
- `swapoff` fails with `ENOMEM` while a container's pages do not fit its limit. So turning swap off first raises the limits.
- `MADV_WILLNEED` leaves shared memory in the swap cache, with its slots. Letting go now reads it through its file.
- A called loan of 192 MiB took 2.2 and 2.3 s by way of donors, on a crowded machine. With the areas turning to local disk, as a pager's volume does, it was back within the 2 s.
- On Linux 7.3, cgroup v1's `swapcached` was larger than the cgroup's whole usage. Only v2's is used.
