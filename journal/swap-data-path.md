# The swap engine's data path

From the kernel's request, through a loop device over FUSE, to a donor and back. It goes on from
[the block layer's speed](block-speed.md). The aims: a host fills 80% of a 25 Gbit/s link, scattered reads have 70% of
the rate of a server that does nothing, and Spillway takes 15% as much processor time as the job.

All figures: Linux 7.3, cgroup v1, two copies, 10 µs, donors without disks unless said, on a 32-core EPYC virtual machine
**whose load was 40 to 75**. The builds took turns in 15 to 61 bursts of 30 ms, from a throwaway client, since fio's longer runs
drowned in that load. Figures are medians, with the 10th and 90th percentiles. Identical builds differed by up to a third
on the most crowded cores. `python3 -m bench.block` has like patterns, and takes builds to compare.

## The roofline

| | |
|---|---|
| The link | 2,980 MiB/s of reads; 1,490 of writes |
| A server that does nothing | 4K reads 600 MiB/s, 128K reads 4,200, 64K writes 2,500. A lone read 107 µs |
| Raw TCP | 20 µs; 6,100 MiB/s |
| For 128 KiB in the cache | seal 9.4 µs; tag 35 for each copy at each end, now 12 |
| Waking an idle virtual processor | 40 to 45 µs, and about 16 for the waker |

A read wakes up to five times: the loop driver's worker, the server, the donor, the server again, and the job.
Polling can save only the middle three.

## Kept

| change | | before | after |
|---|---|---|---|
| [A faster Poly1305](sealing.md#payloads-tags) | 64K writes, MiB/s | 368 (311-448) | 487 (398-568) |
| | 128K reads | 601 (461-830) | 762 (431-1,039) |
| A link's inbox grows while small replies stream | 4K reads, 128 deep | 246 (21-315) | 344 (108-435) |
| Reads have [no tag until a seal fails](../docs/wire-format.md#frames), and their records are prefetched | 4K reads | 261 (197-314) | 276 (212-336) |
| | 32K reads | 538 (438-700) | 622 (489-752) |
| (no tag, alone) | 128K reads | 840 (681-981) | 944 (767-1,075) |
| Small writes gather while a slice is in flight | 4K writes, 16 deep | 81 (44-134) | 113 (46-145) |
| | the same, with disks | 23 (1-43) | 43 (3-56) |
| Poll for a reply until it comes, for up to 200 µs instead of 60 | 2,000 reads a second, p50 µs | 451 | 380 |
| | the server's share of a core | 23% | 28% |
| A real-time poller notices when it is in the way | four readers, all on one core, p50 µs | 549 | 360 |

Gathering was timed with a longest wait of 300 µs; it now shares the pacer's 500.

**60 µs was the worst poll for a reply:** a sleeping donor needs about 100, so the server paid for the poll and for the sleep.

**Nobody can take the core from a real-time thread,** so [the old sign of crowding](polling.md), a slow poll, never showed. The donor or
the job waited behind the poller, which was waiting for them. The new sign is that work comes just after a poll is given up, or that a
reply outlasts it. On one core this is still behind not polling at all, and sparse reads there are slower than before: 559 µs for 406.

## Where it stands

| | before | after | aim |
|---|---|---|---|
| a lone 4K read, µs | 152 | 143 | 165: met |
| 4K reads, one area, MiB/s | 195 | 276 | 420: **missed** |
| 128K reads, four areas (fio, three runs, with their range) | 2,030 (1,829-2,256) | 2,887 (2,405-3,093) | 2,384: met |
| 128K writes, four areas | 1,297 (519-1,493) | 1,381 (925-1,602) | 1,192: met in two runs of three |
| the same two, with two areas | 1,503; 810 | 1,782; 1,004 | |

Written through to this machine's one busy disk, an area took only 130 to 140 MiB/s, before and after.

**Scattered reads** have a flat profile. Half of the thread is the transport: 24% for the reply, 15% for ending the request in the
kernel, and 12% for reading it. TCP has 10%, our own code 16%, and the ciphers had 11%.

**Processor time is missed too, and we were wrong to blame polling.** Under Polars, which took 40 s of processor time:

| single runs | server, s | donors' loops, s | read p50, µs |
|---|---|---|---|
| polling | 5.9 | 6.6 | 312 |
| none | 6.6 | 4.4 | 471 |

A thread that has slept runs for about 100 µs on one read, with cold caches and others to wake, so sleeping saves the server nothing.
Reclaim took another 8 to 10 s, most of it in TLB shootdowns, donors' disks 2.6, and clearing new slabs up to 4.7.

**Four areas stay the default,** since two do not fill the link. The price is that each thread is woken more often: for each read of
Polars's, the server took 332 and 357 µs with four areas, 191 with two, and 153 to 220 with one. Job times were too noisy to rank.
The next lever is one thread that serves all areas while the load is light. It was not built; ublk ties a queue to its thread.

## Not kept

| | |
|---|---|
| Huge pages for FUSE's buffers | 64K writes 486 MiB/s for 486. |
| At most 16 reads from FUSE in a turn | 4K reads 344 for 361. |
| Leaving writes in FUSE's queue while a read is in flight | A read beside writes: 2,082 µs for 503. The next read is behind them. |
| A pause of 100 µs between slices, for 500 | 503 µs for 306, and no more writes. |
| Copying writes to the socket instead of splicing | 517 MiB/s for 486 in a deep queue, and 258 for 425 in a shallow one. |
| `rq_affinity` 2 | 4K reads 218 for 234. 64K writes 584 for 489, but in another set 345 for 330: worth a quiet machine. |
| Short time slices for a donor beside busy loops | 182 and 220 µs for 194. |

Not tried: FUSE over `io_uring`, which is off on this machine; more than 3 MiB of writes in flight, since the thread is the bound;
reads on a connection of their own; reads of several requests in one frame.
