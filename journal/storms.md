# The storms, with real processes

`make bench-storms` runs them; `OPTIONS='--only rack'` picks one, and `--reclaim-gib` sets the size of
the first. `tests/storm` runs the same scenarios small. Every agent is a process. The volumes live in
a few load processes, with skewed traffic throughout, and at the end every page is read back and
checked. No run returned a wrong page.

The machine was a virtual one with 32 cores, shared with other work (load average 10 to 45). Its disk
wrote 1 to 3.4 GB/s and is probably cached by its host, which flatters parking. Two copies, 10 µs.
The latest figures are [at the end](#reads-behind-writes).

## Reclaim from 500 borrowers

Seconds from starting `spillway reclaim` until it returns. By then the donor's resident memory was
within 7 MiB of an idle agent's. Nothing was dropped or lost.

| lent | none paused | a tenth paused | parked for them |
|---|---|---|---|
| 15.6 GiB | 0.20 | 0.64 | 1.6 GiB |
| 23.4 GiB | 0.19 | 0.82 | 2.3 GiB |
| 23.4 GiB | 0.17 | 1.05 | 2.3 GiB |

Answering borrowers cost almost nothing; the time was the disk's, parking for those that don't answer.
Now that donors [write behind](write-behind.md), most of that is done beforehand. One run each, with a
tenth paused, the disk given to the measured donor alone, and a load average near 100 on 20 cores:

| lent | seconds | left resident | dropped or lost | protection whole after |
|---|---|---|---|---|
| 23.9 GiB | 0.29 | 7 MiB | 0 | 29 s |
| 37.8 GiB (40.5 GB) | **0.96** | 11 MiB | 0 | 34 s |

So 40 GB came back in under a second, narrowly. The repair afterwards is slow because two donors take
all of it.

The longest read during a reclaim was 22 to 690 ms.

## How many last copies a reclaim could save

This is from before donors wrote behind, which [ended these losses](write-behind.md).

The other holder of every page reclaims at the same instant, or has just been killed. Pages lost:

| pages held | both reclaim | the other crashed |
|---|---|---|
| 190 MiB (the test) | 0 | 0 |
| 500 MiB | 0, in 0.70 s | 0, in 0.73 s |
| 1,500 MiB | 12 MiB | 90 MiB |
| 3,500 MiB | 1,020 MiB | 415 MiB |

Between 500 and 1,500 MiB, parking and handing on no longer fit in the deadline on this machine. The
donor then keeps its promise to its own host, logs the drop, and the readers fail visibly. A donor
can save about 1.5 s of its disk and network, and no policy changes that; three copies make it rarer.

Wrong guess: that punching holes for released slabs, which locks the file, was stalling the parks.
With punching turned off the same storm lost 250,000 to 270,000 pages, against 200,000 to 640,000.

The test then caught a donor that was still 43 MiB larger than an idle one after such a reclaim, and
the benchmark one at 220. It was heap: buffers for 500 sessions handing pages on. Shrinking idle
outboxes was not enough (8 to 35 MiB in the test, eight runs). Trimming the heap before the reclaim
returns made it 4 to 10.

## A herd of 3,000 volumes on 200 agents

Five agents, all in one rack, offer ten times as much as the rest. A share is at least 38 slabs.

| the volumes need, of the pool | 25% | 90% | 130% |
|---|---|---|---|
| fullest donor over its share | 1.49 | 1.04 | 1.00 |
| pages with a copy on disk | 0 | 0 | 19% |
| first acknowledgement, p50 / p99 | 0.70 / 1.20 s | 0.73 / 1.68 s | 0.92 / 1.64 s |

With writing behind, on ten cores instead of 32: 1.28, 1.06 and 1.00 times the share; none, none and
22% on disk; and a p99 of 2.7, 9.5 and 9.1 s.

Once more with the patience described below, on 16 cores shared with other work: 1.18, 1.04 and 1.00 times
the share; none, none and 23% on disk; and a p99 of 77, 4.1 and 8.7 s. The 77 s is not a slip. When other
work takes most of the cores, the herd takes a minute or more, with that patience or without it.

The wait is mostly the model's: one thread connects for 250 volumes, and a profile shows it waking
sleeping agents.

**At 90% the first version put 2% on disk with a tenth of the pool free.** Four random candidates
seldom include one of five large donors, so the small ones filled first, and the last room was all in
one rack, where two copies can't go. Now the sample grows as the best offer gets fuller. The small
test (40 agents, 400 volumes), runs that used the disk:

| candidates asked, for a free fraction f | ordinary | on 2 cores beside 8 busy loops |
|---|---|---|
| 4 | 1 of 1 | |
| 2 / f² | 3 of 5 | |
| 2 / f³ | 0 of 8 | 5 of 5, without the check below |
| 3 / f³ | | 1 of 5, without it |
| 3 / f³, at most 48 (chosen) | | 0 of 8, with it |

The check is that a lease names the load it was chosen on, and a donor that has since filled says so.
The simulation had found it useless, and for a while it was gone. On two cores at 25%, twelve runs
each, the fullest donor took 1.53 to 2.02 times its share without it and 1.26 to 1.59 with it.

**The test still failed now and then on a busy machine.** Logging each choice showed why. The large donor
has the most work, so it answers last, and volumes passed it over: after a grace of at most 250 ms, or
because its link stalled while it granted the lease. In the end all the room was its own, 170 slabs, where
two copies can't go. Now the grace and the lease both get as long again as the search has taken, and the
grace up to 3 s. On two cores beside busy loops:

| | runs that used the disk, 4 loops | slabs left on the large donor | 8 loops | slabs left |
|---|---|---|---|---|
| before | 3 of 28 | 41-179 | 5 of 18 | 90-177 |
| a larger sample, 3 / f⁵ (wrong guess; with 8 loops only) | | | 10 of 14 | 36-223 |
| waiting as long again (chosen) | **0 of 23** | 48-104 | 5 of 11 | 40-154 |

With eight loops a donor gets a few hundredths of a core. In each of those five runs some were silent for
over three seconds, which can't be told from dead, and 0.1 to 0.9% went to disk (before: 0.4 to 4.9%).
The wait also makes such a starved herd slower: up to 74 s, against 29.

## A rack of 40, out of 200 agents

160 volumes of 48 MiB. Links and the repair rate are both a sixteenth of the target fleet's (25 Gbit/s
a host, racks oversubscribed four times), so that one machine can fill them. About 3 GB is repaired.
Afterwards a second rack is killed, to prove that protection was whole. Nothing was ever lost.

The first version repaired at its full rate, and the p99 read rose from 0.36 to 5.2 ms. Wrong guess:
that the load processes were saturated. A process for each volume gave 5.5 ms. The sum tells the
story: a repaired page crosses the network three times, so 40 hosts at full rate want twice their
rack's uplink. An eighth of the rate gave 0.79 ms, but a fixed low rate would take a large volume past
30 s. Now a volume goes only as fast as would clear its backlog in 3 s, between an eighth of its share
and all of it, in moves of about a millisecond's worth.

| load average | killed: whole after, p99 calm → repairing | silenced |
|---|---|---|
| before the change | 2.0 s, 358 → 5,217 µs (14.6x) | 6.7 s, 413 → 2,768 µs (6.7x) |
| 11 | 7.2 s, 254 → 502 µs (2.0x) | 12.1 s, 259 → 364 µs (1.4x) |
| 24 | 7.5 s, 294 → 2,644 µs (9.0x) | 11.7 s, 280 → 799 µs (2.9x) |
| 31 | 8.2 s, 329 → 4,886 µs (14.9x) | 11.9 s, 287 → 2,550 µs (8.9x) |
| 35 | 7.5 s, 340 → 1,716 µs (5.0x) | 12.1 s, 301 → 2,118 µs (7.0x) |
| 36 | 7.3 s, 1,055 → 2,070 µs (2.0x) | 12.4 s, 1,382 → 2,914 µs (2.1x) |

A backlog over 3 s starts fast and ends slowly, which is the worst of both: the simulated fleet took
39.5 s. Now the pace is even, towards a deadline of 8 s, and the host's limit is twice as high, since only
a volume that needs it gets there. A deadline of 15 s left too little slack (25 s after silence).

On ten quiet cores the p99 was still far off, and this time the processors were measured: repair for
200 hosts keeps them 65% busy. So the storm also runs with links, repair rate and volumes all a further
four times smaller. A host then has as much to repair for its link, and the cores are 22% busy.

| links at | killed: whole after, p99 calm → repairing | silenced |
|---|---|---|
| 1/64 | 9.2 s, 456 → 841 µs (1.8x) | 13.3 s, 530 → 757 µs (1.4x) |
| 1/16 | 11.2 s, 276 → 4,253 µs (15x) | 16.3 s, 293 → 3,422 µs (12x) |

Is that miss the links, or the one machine that plays 200 hosts? `--only rack-controls` tells them
apart. All at 1/16, killed, on eight cores:

| | cores busy | p99 calm → repairing |
|---|---|---|
| 200 hosts, two runs | 57%, 67% | 265 → 1,744 µs (6.6x), 281 → 5,595 µs (20x) |
| the same, with no link caps at all | 71% | 373 → 10,346 µs (28x) |
| the same, capped, a process for each volume | 66% | 443 → 9,415 µs (21x) |
| 50 hosts, each with the same links and as much to repair, two runs | 26%, 30% | 270 → 379 µs (1.4x), 320 → 419 µs (1.3x) |
| 200 hosts at 1/64 | 27% | 480 → 893 µs (1.9x) |

**It is the processors.** Taking the caps away does not help, and giving each host more of a core does. A
profile shows mostly the kernel's TCP and wake-ups, for some 25,000 moves of four pages a second; in a
fleet that work is spread over 200 machines. So in these runs the p99 was within twice the calm one
wherever the links were what is scarce; [a later one](#repeated-at-5f529a7) missed at 1/64 too.
Rebuilding only the lost member, from donor to donor, would cross the network once
instead of three times, and was not built.

On the way, reads were seen to stall for 10 ms whenever the machine's disk was busy. The likely cause
is that the tables which local hosts share were mapped files on that disk. They are in memory now.

## One side falls silent

Cutting off is real packet loss, in a private network namespace.

| the fullest donor is | killed | paused | cut off |
|---|---|---|---|
| longest read, over all runs | 10.5 ms | 10.3 ms | 10.3 ms |
| longest write | 10 ms | 62 ms | 63 ms |

A borrower paused, or cut off, for two minutes: its donors' memory was free after 15.8 s both times,
and it then read every page back.

## Repeated at 5f529a7

A virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GiB, Linux 6.18, and an ext4 disk that
wrote 0.9 GB/s directly. Its host had other tenants. These are all the runs. None lost a page, returned
a wrong one or crashed.

**Reclaim**, `--only reclaim --reclaim-gib 38`, twice. Nothing was dropped.

| run | paused | lent | seconds | left resident | parked | longest read | whole after |
|---|---|---|---|---|---|---|---|
| 1 | none | 35.2 GiB (37.7 GB) | 0.27 | 11 MiB | 0 | 70 ms | 16 s |
| 1 | a tenth | 35.3 GiB (37.9 GB) | 0.22 | 9 MiB | 3.5 GiB | 76 ms | 14 s |
| 2 | none | **9.4 GiB** (10.1 GB) | 0.79 | 11 MiB | 3.6 GiB | 466 ms | 13 s |
| 2 | a tenth | 36.1 GiB (38.7 GB) | 0.30 | 9 MiB | 3.5 GiB | 184 ms | 17 s |

All are under a second, but **none reached 40 GB**. The option counts on a spare slab for each volume,
and few volumes had one. It rounds to whole slabs, so 40 gives the same size; one later run with 42, at 5b8b0a8,
passed it. There **42.1 GB came back in 0.27 s, and 41.9 GB in 0.30 s with a tenth paused,** with nothing
lost, at most 13 MiB left resident, no read over 80 ms, and protection whole after 15 and 16 s.

The third row is unexplained. The donor lent a quarter of what it should have when the reclaim began,
and had pages parked afterwards although no borrower was paused. Its logs were not kept. A disk that stalled
for 5 s during the fill would do that, since an unfit donor sends its borrowers away. The benchmark now says if so.

**Last copies**, `--only last-copies`. Seconds for the reclaim; nothing was dropped, and at most 11 MiB
stayed resident. The longest read was 68 to 225 ms, and protection was whole within 17 s.

| pages held | both reclaim | the other crashed | both, floor of 2G | crashed, floor of 2G |
|---|---|---|---|---|
| 500 MiB | 0.35 | 0.43 | 0.46 | 0.40 |
| 1,500 MiB | 0.41 | 0.48 | 0.89 | 0.46 |
| 3,500 MiB | 0.44 | 0.52 | 1.05 | 0.59 |

**Herd**, `--only herd`. A share is at least 38 slabs.

| the volumes need, of the pool | 25% | 90% | 130% |
|---|---|---|---|
| fullest donor over its share | 1.27 | 1.04 | 1.00 |
| pages with a copy on disk | 0 | 0 | 18% |
| first acknowledgement, p50 / p99 | 1.82 / 3.05 s | 1.49 / 2.86 s | 1.56 / 3.43 s |

**Rack**, `--only rack`.

| links at | fault | whole after | p99 calm → repairing | longest read, calm → repairing |
|---|---|---|---|---|
| 1/64 | killed | 9.1 s | 688 → 2,082 µs (**3.0x**) | 1.3 → 413 ms |
| 1/64 | silenced | 13.1 s | 688 → 1,480 µs (**2.2x**) | 1.1 → 313 ms |
| 1/16 | killed | 10.1 s | 577 → 10,460 µs (**18x**) | 3.6 → 154 ms |
| 1/16 | silenced | 14.5 s | 573 → 12,241 µs (**21x**) | 3.0 → 116 ms |

**All four miss twice the calm p99**, and in each some read took over 100 ms. During the 131 s of this
storm the machine's cores waited 140 s in all for its host's, and 198 s during the herd's 56 s, against
about 1 s in each of the others. That may be part of the cause. No control was run to tell.

**One donor falls silent**, `--only stall`.

| the fullest donor is | killed | paused | cut off |
|---|---|---|---|
| longest of about 5,000 reads | 5.8 ms | 10.4 ms | 10.4 ms |
| longest write | 2.3 ms | 59 ms | 58 ms |

## The rack's p99, traced

Plotting the reads by fifths of a second showed two things, and neither was the host's other tenants.
All along, the p99 was near 1.8x, from reads that met a move on one of their four links. And once or twice
in a repair *everything* stood still for 0.2 to 0.5 s, with 300 threads runnable and the disk writing: the
donors share one budget, so all 160 passed high water in the same moment and began to save.

At 1/64, killed, three runs each on an idle machine of 32 cores:

| | p99 over calm | longest read | whole after |
|---|---|---|---|
| before | 2.2, 3.3, 2.2 | 195 to 476 ms | 9.5 s |
| a donor stops reading requests only when the *whole* budget is an eighth over | 2.2, 2.5, 2.4 | 163 to 330 ms | 9.5 s |
| and only four donors save at a time | 1.85, 2.06, 1.96 | 11 ms | 9.3 s |
| and **moves of two pages at the least, not four** (chosen) | 1.79, 1.59, 1.63 | 11 ms | 9.3 s |
| instead, a deadline drawn from 7 to 11 s, so that volumes don't lease in step | 1.81, 1.84, 1.90 | 11 ms | 11.9 s |
| both | 1.55, 1.68, 1.47 | 11 ms | 11.9 s |

The drawn deadline was not worth 2.6 s of exposure. Three more runs of `--only rack`, with what was chosen:

| links at | fault | whole after | p99 over calm | longest read |
|---|---|---|---|---|
| 1/64 | killed | 9.0 to 9.3 s | **1.55, 1.54, 1.59** | 11 ms |
| 1/64 | silenced | 13.3 to 13.5 s | **1.64, 1.52, 1.56** | 11 ms |
| 1/16 | killed | 10.3 to 12.6 s | 40, 222, 28 | 0.2 to 0.9 s |
| 1/16 | silenced | 13.2 to 19.4 s | 60, 737, 11 | 0.1 to 3.1 s |

**At 1/16 it still misses by far.** There 160 donors send 0.8 GB/s to one disk, and a donor that is swamped
stops reading a volume's connection, reads and all. (A pager's faults have connections of their own.)
Letting at most 16 donors save while writes are held gave 34, 31 and 5.6 times for a killed rack, and 190, 15
and 4.9 for a silenced one, with reads of up to 2.5 s. Commit c61b364, run in turn with it, gave 28 to 140 times, and up to 1.4 s.

## Reads behind writes

A donor no longer stops reading for its disk: [a held write does not count as unsaved](slow-disks.md#three-more-changes).
That ended the stalls of seconds. And a move is now as large as the repair rate carries in a millisecond, from 2 to 8
pages, so at 1/16 there are a quarter as many messages. All the runs of 200 hosts on 16 cores, which had other work at times:

| links at | fault | whole after | p99 over calm | longest read |
|---|---|---|---|---|
| 1/64 | killed | 9.4 s | **1.13** | 11 ms |
| 1/64 | silenced | 12.9 s | **1.06** | 11 ms |
| 1/16 | killed | 9.9 to 10.4 s | 2.1, 16, 5.2 | 11, 28, 11 ms |
| 1/16 | silenced | 14.1 to 16.5 s | 27, 3.0, 2.6 | 97, 64, 10 ms |

**At 1/16 the p99 still misses, for want of processors.** On a machine of 8 cores that ran nothing else, each host
with the same links at 1/16 and as much to repair:

| hosts | cores busy | p99 over calm | with no link caps | longest read |
|---|---|---|---|---|
| 25 | 15-17% | 1.8, 2.0 | | 10 ms |
| 50 | 22-27% | 1.8, 1.6, 1.5, 1.8 | | 11 ms |
| 100 | 43% | 2.8 | 2.7 | 11 ms |
| 200 | 71% | 17 | 24 | 39 ms |

The miss follows the cores' load, and stays when the caps go. A noisier machine of the same size gave 1.3 to 2.2 for
25 and 50 hosts, once 4.5, and for 200 reads of up to 99.7 ms. Eight cores are too few for 200 hosts at 1/64 as well:
3.3 to 5.9 times, before these changes and after, and with the disks turned off.

On 32 cores that ran nothing else, in turn with the version before these changes. The p99 over calm, and the
longest read of the three runs; nothing was lost or wrong:

| links at | fault | 98ef928 | c055cf6 | whole after, now |
|---|---|---|---|---|
| 1/64 | killed | 1.56, 1.54, 1.64; 11 ms | 1.75, 1.63, 1.56; 11 ms | 9.5 s |
| 1/64 | silenced | 1.53, 1.47, 1.57; 11 ms | 1.52, 1.50, 1.48; 14 ms | 13.1 to 13.5 s |
| 1/16 | killed | 28, 5.9, 15; 677 ms | **5.0, 2.7, 2.8**; 78 ms | 9.9 to 14.3 s |
| 1/16 | silenced | 8.7, 3.9, 7.7; 12 ms | **22, 2.4, 3.1**; 80 ms | 13.3 to 22.4 s |

So the 1.1 above did not repeat: at 1/64 these changes gained nothing. At 1/16 they save a fifth of the whole
storm's processor time, and it is still a miss. In the first of the new runs, the machine's host was busy.

The other storms, repeated on 16 busy cores just before b406989. None lost a page or returned a wrong one.

| | |
|---|---|
| Reclaim, `--reclaim-gib 42`, none paused | 42.0 GB in 0.30 s; 10 MiB left resident; longest read 62 ms; whole after 18 s |
| a tenth paused | **41.9 GB in 0.29 s**; 15 MiB; 107 ms; 18.5 s |
| Herd at 25%, 90% and 130% | 1.37, 1.06 and 1.00 times the share; none, none and 19% on disk; first acknowledgement p99 2.0, 3.2 and 7.8 s |
| A donor killed, paused or cut off | longest read 10.2, 10.4 and 10.2 ms |

The run that lent only a quarter did not recur, and stays unexplained.
