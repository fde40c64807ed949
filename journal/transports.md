# ublk and NBD devices that outlive their server

A swap device whose server dies must keep its requests, hand them to the next server within 2 s, and
never give a wrong byte, at whatever step the server dies. Both drivers offer that. Reading Debian's
6.1.197, 6.12.124 and 7.3.11 showed where the offer has gaps. [The loop device](loop-over-fuse.md) has its own entry.

All figures are from qemu's software emulation, on a machine that was busy with other work (a load of 30 to 200 on
32 cores). Nothing here measures how fast the transports are.

## What each precaution is for

| | precaution | without it |
|---|---|---|
| both | Writeback throttling stays on, with a target that is never missed. Waiting writes then hold 96 tags of 128. | They held all, and a read waited behind them. |
| both | Another process writes the queue's settings. | Read, not run: the writer waits for the requests in flight, and cannot be killed. |
| both | The device is found by a random id, which is recorded first and which the kernel keeps. | A number can be lost in a crash, or be a stranger's by then. |
| ublk | One tag is never used. | Killed with every tag held, a server could not be replaced on 6.12: the kernel notices only at a request's timeout, 30 s. |
| ublk | Requests are first fetched without `CAP_SYS_ADMIN`, so the kernel looks for no partitions. | A thread of the server waited for the server, in state D, holding the device's lock. |
| ublk | Fetch first, then map. Poll the state, then begin the recovery. | Read, not run: either leaves a 6.12 device that nobody can serve again. |
| ublk | `fail_requests()` serves errors from a thread. | Stopping the device removes its node, and `swapoff` needs the node. |
| NBD | No new socket while `/proc` shows a worker receiving from the old. Where `/proc` hides the workers, NBD is refused. | **The kernel crashed** on a null pointer in `recv_work`, when that worker was kept from its processor during a takeover. By the source, it can also finish a read with bytes from the new socket. |
| NBD | No timeout through netlink, and `io_timeout` of 100 ms in sysfs. | With the first, a live server whose writes wait is cut off. With neither, requests in flight wait 30 s. |

The block layer adds a second to every timeout, so NBD repeats requests up to 1.15 s after the takeover. It also
logs `Possible stuck request` about once a second for each request that waits.

## A hundred kills

`make test-long`: four programs of 24 MiB under limits of 16 MiB (anonymous, tmpfs, memfd, forked) check every byte while the
server is killed a hundred times and then upgraded. Each kill waits until all have moved again. Linux 6.12, cgroup v2, four
areas, three processors, one run each, before the change below.

| | wrong bytes | pages in meanwhile | longest wait for a page |
|---|---|---|---|
| ublk | 0 | 76,993 | 1.14 s |
| NBD | 0 | 84,845 | 1.64 s |
| loop | 0 | 73,540 | 1.51 s |

## A miss on two processors

With six kills on two cores, which builds shared at a load of 111, ublk's longest wait was **2.30 s**; NBD had 1.49 and loop 1.16.
A takeover cleared 68 MiB of buffers, while the new standby cleared 48 MiB of heap beside it at the same real-time priority.
Now a standby waits until its server serves, and then gets the buffers. That costs 17 MiB an area, and a takeover no longer has to find that memory.

From revival to serving took 0.30 to 0.47 s before and 0.10 to 0.44 s after; a whole takeover's median went from 0.89 to 0.79 s (seven kills each,
which is within the noise). The test that had failed then had 1.17 s, in one run at a load of 63. So the load is probably most of the miss, and the test can
still fail on a crowded machine.

A second hundred kills, at a load of 60 to 85, had no wrong byte, and longest waits of 1.90 s on ublk and 1.37 s on NBD. The loop device's was cut off from
outside during its last check. The clearing of the heap was then put after the takeover too, unmeasured by itself, and the loop device's hundred had 1.78 s.

## A hundred kills on 6.1 and 7.3

The same test, with guests of three processors on three cores. No byte was wrong in the three runs that ended.

| | cores shared with | pages in meanwhile | longest waits | |
|---|---|---|---|---|
| 6.1, cgroup v1, NBD | a second guest, and at the worst moment a third | 68,461 | 4.63, 4.29, 4.12 s | **failed** |
| 7.3, cgroup v2, ublk | the same | | | stopped after some 90 kills, to free the cores |
| 6.1, after the change below | no guest of ours | 110,007 | 1.33, 1.32, 1.28 s | passed |
| 7.3, after it | a build, at first | 109,000 | 3.11, 2.54, 2.09, 2.09, 2.04 s | **failed** (bug 410) |
| 7.3, once [read-ahead kept within `memory.high`](swap-read-ahead.md#what-failed) | a promise check | 186,827 | 1.30, 1.29, 1.27 s | passed |

A new standby used to clear its 108 MiB at the real-time priority that it had inherited, ahead of programs and, in these guests, of donors. It now does so at
ordinary priority. The table of descriptors is also enlarged in advance. Neither change was measured by itself, and the second run on 6.1 had less load too.

An NBD takeover on 6.12 took 0.5 to 0.65 s in four kills: 0.15 to 0.25 for the exit, about 0.2 to revive, and about 0.2 to reconnect. The kernel's timer of 1.1 s runs
meanwhile, and is what the longest waits show. No setting shortens it.

**Bug 410.** On 7.3 the upgrade's takeover took 0.4 s, and one wait of 2.09 s lay between two kills. Three waits so close to 2 s suggest the longest sleep of
the `memory.high` throttle, which a limit of 16 MiB reaches at under 3 MiB more. That is not confirmed: the guest that was to show it ran out of time.

## What is left

- Linux 6.12 has a narrow race if a server is killed while its command to end a ublk recovery is under way: the device could
  stay live with no server. Kills at every few milliseconds of a recovery did not meet it.
- An NBD worker that has not yet begun to run does not show in `/proc`. It would have to wait through a whole further takeover.
- ublk's `nr_requests` and NBD's `max_sectors_kb` must stay as Spillway sets them.
