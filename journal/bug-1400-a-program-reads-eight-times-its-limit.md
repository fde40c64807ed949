# Bug 1400: under `attach_under` a program read eight times its limit

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: a case written after public bug reports.

**How it showed.** On cgroup v2, a JVM in a service with `MemoryMax=200M` and `MaxRAMPercentage=75` took a heap of 1,202 MiB. Unpaged it takes 150.

**Cause.** The adviser raised `memory.max` to the total as soon as it took a container on. `run` and the hook mount a file over that one. `attach_under` and `attach` come too late to, and a service
has no mounts of its own.

| option | |
|---|---|
| Mount a file over `memory.max` from the agent | A service shares the host's mounts, so its owner could no longer write the limit. |
| Never raise it | That is the aim, but [the gate](gate.md) found kills under MGLRU. A container that is paging would also die when its runtime writes `memory.swap.max = 0`, in the moment before the guard undoes that, and when `swap_size` runs out. |
| **Raise it only while the container is near its limit** | Chosen. A container that pages is held exactly as before. One that has room has its owner's limit. |

**Fix.** `memory.max` is raised at three quarters of the limit, and put back under half. The record tells the guard that a limit is meant to stay, or it would refuse systemd's next write.

**What is left.** A program still reads the total if it starts in a container that is near its limit or over it, under a limit of less than 64 MiB, or after `spillway swap off`.

**Cost (bug 1401).** A container that reaches its limit before the adviser has looked, or while the agent is away, can meet the kills that the gate found: under MGLRU, 2 in 129 trials.
Before, it could creep on to its total. The adviser looks every 20 ms.

**Test.** `swap/test_limit_as_read`. Without the fix the container reads 512 MiB for 64. With it the JVM above takes 150 MiB.
