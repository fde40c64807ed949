# Who restarts the swap server, and who turns swap on and off

## The problem

A process that serves its own host's swap may die at any moment, and must be replaced when the host may be short of memory, and while the
agent may be down for its own upgrade. Trials in guests had shown three constraints. A FUSE connection ends for good with the last descriptor
that holds it. Whatever restarts the server must not itself be swapped. And an area that is left on with no server has the kernel write to
nowhere, and kill the jobs that come later.

## Options

| | for | against |
|---|---|---|
| The agent holds the descriptors and restarts the server | No further process. | A server that dies while the agent is away takes a loop device with it, and stalls the others until the agent is back. The descriptors must be passed to each new agent. |
| systemd's descriptor store | Survives the death of all our processes. | Not there under Kubernetes or `cluster up`, so it would be a second path. |
| A small supervisor | Familiar. | It too can be killed, so somebody must restart it and give it the descriptors. It must start a program just when memory may be short. |
| **A standby** | One kind of process. Each restarts the other. The one that takes over is loaded and locked already. An upgrade is a new standby and an exit. | Its heap is set aside twice. Both can be killed at once, which a loop device does not survive. |

Only the standby was built; the others were judged on paper.

## Details that matter

- **No thread of the server may wait for its own device.** Such a thread is in uninterruptible sleep, so a killed server would never exit, and
  the standby would wait for ever. `swapon` and `swapoff` therefore run in short-lived processes, which the agent starts.
- **"Is there a server?" is an open file description's lock** that both processes inherit. A pid file is empty between a death and the takeover,
  and an agent that looked just then would clear a live swap.
- **The header is made up on each read.** Written through the volume it would lease a stripe for each area of each of 2,400 hosts: 256 MiB a host, for nothing.
- **`swapoff` charges pages to their cgroups,** and fails or kills at the limit. So the limits are raised first, and stay raised.
- **The first server starts like any other,** from the folder and inherited descriptors, so the path of a takeover is run at every start.
