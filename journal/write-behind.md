# Saving last copies before anybody asks

This was the setting `write_behind`, until [`unsaved_limit` replaced it](remote-memory.md). By default a donor [writes through](bug-21-acknowledged-before-saved.md).

## The problem

A reclaim must end in 2 s (P3) and lose nothing (P1), also when every holder of a page reclaims at
once or the other has just crashed. A donor used to start on its last copies when the reclaim did, and
at 1.6 s dropped what the disk and the network had not taken: 12 to 90 of 1,500 MiB, and 415 to 1,020 of
3,500 ([storms.md](storms.md)). Tuning moved that edge and could not remove it.

| way out | |
|---|---|
| Hand last copies on faster | Needs a donor that is not reclaiming, and a borrower that is not paused. |
| Save only one of a page's two copies | Either may be the one that survives. |
| Write every page through to disk | Every page-out waits for a disk, even of a page that comes straight back. |
| Park into the page cache | The donor would shrink at once, and its host would have gained nothing. |
| **Bound what exists only in memory** | Chosen. |

A donor tracks 64 blocks of each slab, measures its disk, and lets no more be unsaved than that disk
writes in 0.8 s. It saves the slabs that have been quiet longest, from three quarters of that on, and
beyond it holds acknowledgements back. Room on the disk is set aside with each lease. A saved slab
parks in no time, so a paused borrower no longer slows a reclaim either.

## What it gave

`make bench-storms OPTIONS='--only last-copies'`: 500 borrowers, a tenth paused, and all five agents
on one disk of 1 to 3 GB/s, which its host probably caches. The load average was over 100, on 20 cores.
Seconds until the memory was back. No run lost a page or was late.

| pages held | both holders reclaim | the other crashed | both, floor of 2G | crashed, floor of 2G |
|---|---|---|---|---|
| 500 MiB | 0.35 | 0.24 | 0.51 | 0.36 |
| 1,500 MiB | 0.39 | 0.38 | 0.87 | 0.35 |
| 3,500 MiB | 0.83 | 0.31 | 0.61 | 0.42 |

That benchmark takes a moment between filling and reclaiming. With none, one volume of 1,950 MiB wholly
unsaved, and no third donor to hand on to, the two cases took 0.81 and 0.83 s.

## What it cost, and four corrections

**One disk cannot stand in for eight.** In a local cluster all donors share the 0.8 s. A first check
found no write held back in four programs. But once other work kept the disk busy, `matmul` at 20% over
took 47 s instead of 24. No design gives all three of: no loss, 2 s, and page-outs that outrun the disks
for long. So `unsaved_floor` lets that certainty give way instead, up to a size, and `cluster up` used to
set it to 2 GiB, until that [lost pages in the audit](independent-check.md#after-bad-disks-and-sending-in-place).
It is now zero everywhere. The measured rate also falls four times slower than it rises.

| at 20% over, one run each | seconds: no disk | with the floor | MiB to donors | MiB saved | writes held |
|---|---|---|---|---|---|
| `sort` | 8.7 | 9.1 | 1,162 | 0 | 0 |
| `matmul` | 24.5 | 22.1 | 8,949 | 512 | 0 |
| `hotset` | 45.1 | 41.1 | 8,250 | 1,339 | 0 |

**Scattered holes multiply the writes.** A volume used to fill every hole before it leased more, so one
page could dirty a block of 512 KiB, and `hotset` had 38 GB saved for 9.7 sent. Now holes count as room
to write ahead into only if they are a good part of their stripe. With random 4 KiB writes over a 2 GiB
device, asking for a third took the disk's writes from 6.5 to 2.5 times the pages' and leased 24% more
memory. That is at the edge of setting off compaction, so a quarter was chosen. [Gathering the pages on
disk](slow-disks.md) came later, and did far more.

**Everybody wrote to the emptiest donors, at the pace of their disks.** On 240 simulated hosts the herd
took 55 s, and a rack that was lost just after a tenth of the donors had come back empty took 54 s to
repair. Donors now report their *strain*, and placement avoids it. With that and a
[new pace for repair](storms.md#a-rack-of-40-out-of-200-agents), the two take 34.5 and 14.5 s.

**A quick reclaim ended while the rescues were still reading.** Their buffers left the donor 36 to 44 MiB
larger than an idle one. With 16 reads of parked slabs at a time, it is 6 to 8.

## When the disk changes afterwards

A measurement is no promise, so the order of what gives way matters. A disk that fills changes nothing.
One that fails, or stays behind for 5 s, is *unfit*, and the borrowers are asked to leave before any
reclaim comes. That leaves a disk that has *just* turned slow.

**Wrong choice: to be late rather than lossy**, by up to 30 s. On separate machines that made reclaims
take 3 to 9 s. A host lends only because it is sure to get its memory back. And the wait is mostly for
nothing: a silent borrower's pages usually have another copy, which the donor just can't know. Now the
deadline wins, and overtime is a setting that is off. Four things keep the price down:

| | without it |
|---|---|
| A slab that is partly saved stays on disk, *torn*, and the seals sort its pages. | One unsaved page cost its whole slab. |
| A rescue does not wait for moves that began before it. | The donor parks saved slabs at once, the first reads of them hung, and nothing unsaved was rescued. |
| With 0.5 s left, the donor recalls other slabs in place of those that the disk has not finished. | It dropped slabs that their volumes would have released. |
| Saves go through a buffer of 1 MiB for each of four workers. | A direct write pins its pages: the donor's resident size fell, but its cgroup's charge did not. |

The copy into those buffers does not show: both holders parking 2.2 GiB for paused borrowers took 0.55 to
0.65 s with it and 0.46 to 0.69 s without, in three alternating runs.

`tests/storm/test_slow_disk.py` throttles a real disk under 256 MiB that are all unsaved. Each reclaim
ends within 2 s.

| the disk | the other holder | the borrowers | pages lost, of 65,536 |
|---|---|---|---|
| 10 MiB/s, or hung | stays | paused | 0 |
| hung | crashed | answer | 0 |
| 10 MiB/s | crashed | paused | 60,420, visibly |

**Not built: handing a silent borrower's slabs on to another donor.** The agent could park into a volume
of its own. That would help only in the last row, which takes three faults at once. And a silent
borrower may be dead, so those slabs would have to leave the second donor's memory within 30 s, for the
disk that could not take them.

## Jobs with no floor

The benchmarks' clusters then had a floor of 2 GiB, and a fleet none. Seconds at 20% over, on 8 cores of a
busy machine, and GiB that the donors saved. In the last row each donor takes the one disk for its own,
as it would be in a fleet (a switch in commit 1d42446).

| | `sort` | `matmul` | `jvm` |
|---|---|---|---|
| floor of 2 GiB | 9.4 to 11.4; none | 23.7 to 32.8; 0.3 to 0.8 | 27.0 to 29.6; 0.2 |
| none, one budget for eight donors | 10.6, 9.0; 0.5 | 27.2, 23.1; 4 to 8 | 25.7, 24.0; 17 to 20 |
| none, a budget each | 9.8, 9.2, 9.6; 0.3 | 21.7, 22.9, 24.4; 1.3 | 24.7, 24.7, **45.2**; 0.7 to 2.5 |

While the disk is fast these jobs are no slower, and hardly a write is held. In the run of 45.2 s, storm
tests shared the disk and 136 writes were held. Likewise `jvm` once took 56.8 s with one budget, on a more
crowded machine, against 24.7 with the floor. So a job that keeps rewriting more than a donor's
disk saves in 0.8 s does go at that disk's pace. The default stays, since the alternative is to lose pages.

## On a saturated disk

The [audit](independent-check.md#the-repeat-after-the-last-fixes-not-clean) runs four clusters on one disk,
and kept every promise in 1 trial of 8: repairs took over 30 s, and reclaims dropped last copies. For a
while `cluster up` hid the second with 30 s of overtime. It no longer does, so there is one default.

**Could far fewer pages be saved?** Not within the model. A rack may die, the borrower be paused and the other
holder reclaim, so every copy must be ready to park by itself. That rules out saving on one holder, and
handing pages on or back. Dead pages are a small part of what is lent. So programs that page without
pause *will* saturate the disk, and the rest has to work while they do.

**Wrong guess: that repair was stuck behind held writes.** Sampling every agent's status showed a 4+2
device repairing 0.4 MiB/s while no write was held. The disk moved 1.3 GB/s, but with 30 ms in its queue,
and nearly everything here waited for that queue many times in a row:

| what waited | now |
|---|---|
| A read or a save of scattered pages, once for each extent. | Extents within 512 KiB go as one. |
| All four workers, whenever a lease or a release locked their one file. | Eight workers, with a file each. |
| A repair, with 8 pages in flight for its first 12 s, and none between stripes. | The window follows the time that moves take, and stripes overlap. |
| Decoding, of only 64 pages at a time. | 256. |
| Every read of a parked 4+2 page was late, and so hedged with five more. Reads then took over 2 s. | Such a hedge waits a second longer. |
| A reclaim had no more of the disk than writing behind had had, and shared it with the repairs that it set off. | Sharers keep a short queue, and reads that nobody waits for yield. |
| One donor held most of the shared budget, with a sixteenth of the workers. | Its own measured rate bounds it too. |

A repair's writes also go before page-outs now, which matters where the disk's bandwidth is the limit:
in a unit test with eight other writers, 58% of a volume was still degraded after 20 s, and now none is.

Four trials at a time of only the episodes in which all reclaim, one run for each row, with other work on the disk:

| with | trials kept | longest recovery | longest reclaim on a sound disk |
|---|---|---|---|
| nothing | 0 of 4 | over 31 s, all four | 1.63 s, and pages lost |
| merged reads, a file each, the window, precedence, a short queue | 4 of 4 | 22 s | not recorded |
| and more decoding | 3 of 4 | 21 s | 1.64 s, and pages lost |
| and merged saves, and a donor's own bound | 4 of 4 | 17 s | 1.26 s |
| and eight workers, and yielding reads | 4 of 4 | 19 s | 1.38 s |
| and later hedges (whole trials, so fewer reclaims coincide) | 4 of 4 | 14 s | 0.75 s |

The margin is real but finite. A reclaim has twice the time that it should need, and four clusters that all
reclaim in the same second use most of that. A disk that others suddenly take nearly all of still counts
as a [loss](../docs/fault-model.md).

**Programs still go at the disk's pace.** With four clusters and no faults, the disk writes its full 1.3 GB/s
and the busiest program pages out 40 MiB/s. Never rerouting a held write gained 5%, and not merging saves
4%, in one run each; neither was kept. With faults on top, some
take longer than the audit allows. [What was done about that](slow-disks.md) has a page of its own.

## Decoding from busy disks

Once in a few times that all donors reclaimed, the audit's 4+2 device still took over 30 s to repair, at 0.5 MiB/s.
**Wrong guess: that [gathered pages](slow-disks.md) were too scattered to read.** The code from before did it too.
By all signs it is when the volume has released a member with data, and not one with parity, so that pages must be
decoded. The 256 rows for that were handed on as they came free, so the batches crumbled into a request for each
page, and a busy disk answers some 30 a second. Now they are handed on 64 at a time. With four clusters on one disk,
the slow cases took 17.6 s, in two of eleven such episodes; the rest took under 10 s.
