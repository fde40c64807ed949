# Leaving local disk at peak load

**The problem.** A volume had filled while no donor had room. Long after they had 20 GiB, most of it was still on local disk, and four fifths of new writes went there.

**Cause.** Each rewrite leaves a hole, and holes on local disk counted as room, so page-outs never asked for a stripe. Only the mover did, one at a time,
and page-outs filled most of each. The mover also had no deadline, so it yielded to faults for ever, and the stripe that it emptied was being refilled.

**Choice.** Once a search has found a better stripe, those on local disk are closed: they take no writes and count as no room. The usual leasing ahead then does
the rest. A search that fails or settles for less opens them again, so a tight pool loses no room. The return has a repair's deadline, and comes before compaction.
Giving it only the deadline was not tried: new pages would still have had one copy.

The figures are single runs of `spillway device` with two copies, all hosts on five cores of a busy 32-core machine.

| 1,536 MiB live, peak load | before | after |
|---|---|---|
| on local disk | 933 MiB after 62 s | none after 13 and 14 s |
| new writes that go there | 74 to 79% throughout | those of the first 2 s, until the next search |
| the client's writes meanwhile | 202 MiB/s | 87 and 132 MiB/s: two copies, beside the move |

2,000 MiB took 15 s. At peak load the one thread moves about 140 MiB/s, as it does in a repair, so on this machine the promised 30 s would cover about 4 GiB of one volume.

**Tests.** `tests/unit/local_disk_return_test.cc`.
