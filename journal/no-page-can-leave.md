# When no page can leave: bugs 364 and 365

**Problem.** A job that fits its total must wait. On cgroup v2 it was killed if the agent was not there to raise `memory.max`, or at its pod's limit.
On v1 its system calls failed once swap, or its own share of it, was full. The tests are in `tests/swap/waiting.sh`.

## Cgroup v2

| option | |
|---|---|
| Raise `memory.max` when the container is stuck, [as before](adviser.md) | It needs a live agent. It is kept for a container that has no total, and has crept far. |
| Have the swap server raise it | Then that must be alive, and its stall is one of the cases. |
| **`memory.max` stands at the total** | Nobody has to act. Programs size themselves by that file, so `run` and the hook show them the limit. |

The owner's writes are told from ours by their value, and doubling a limit would often have given just the total. So ours is a page more.

**A wrong guess:** that `memory.high`, 1 MiB under the limit, holds it while the device works. Under 16 MiB the peak was 17.2. A huge page that `memory.max`
would refuse is granted above `memory.high`. The margin is now 3 MiB, which covers one thread.

## Cgroup v1

It has no throttle, and `oom_kill_disable` makes only a program's own faults wait. We found no way to make a call wait that needs no agent, short of having the
device hold writes back before swap is full. That leaves threads that cannot be killed, and was not built. So the adviser freezes the container.

- Freezing every spilling container when swap is nearly full would leave none to finish and free it. Each may grow by as much as it leaves free.
- A call that has begun cannot be frozen, so it gets the host's memory, as [a large `fallocate`](bug-370-one-large-fallocate.md) does.
- A frozen process does not die of `SIGKILL`, so the adviser looks for such signals and thaws it.
- For a container's own share, freezing alone overshot 96 MiB by 5 in a crowded guest. The share protects the neighbours, so the kernel still holds it
  exactly, and the freeze comes 1/32 earlier. A small share therefore leaves the adviser only milliseconds.
