# Bug 1372: when all donors' disks are overloaded, each page is written five times

Status: open. Found by: an independent stress test of the core, in simulation. It breaks no promise.

**Cause.** A late write goes to a second stripe too, though every disk is late. It takes two paths: a donor that has not yet blamed its disk counts as stalled, and a stripe on such donors counts as quicker.

`spillway_sim fleet --seed=2 --hosts=40 --racks=4 --containers=50 --spill=1400M --volumes-a-host=4 --page-out-rate=117M --page-in-rate=206M --donor-disk-rate=125M -- herd disks`, one run each:

| | disk bytes for a byte out | MB/s out for a container |
|---|---|---|
| today | 5.2 | 18 |
| a write to a slow stripe never goes to a quicker one | 3.6 | 25 |
| late writes to slow stripes lengthen the patience too | 3.6 | 26 |
| no late write goes elsewhere at all | 2.3 | 33 |

**Why none was kept.** The second write is what takes a page-out round one slow or paused donor, and what these cost there was not measured.
