# The whole fleet, simulated

Everything here is **simulated**: the shipped donor and volume, on 2,400 hosts in 60 racks, with 3,000
containers that keep 20 TB out. `make sim-fleet OPTIONS=NAME` repeats a run (`bench/fleet.py` lists
them); a full-sized one takes 10 to 40 minutes of one core, and 5 to 14 GB. Each figure is from one seed.

## What is abstracted

- A page stands for 2 MiB and is 16 bytes long, so a 32 MiB slab has 16 pages. It is still sealed,
  sent, stored, coded and checked. Slabs, leases, connections and control messages are as many as in
  the real fleet. Sizes and rates are scaled to match; time is not.
- Pages queue at their real size for 25 Gbit/s a host and racks oversubscribed 4:1. The first 10 ms of
  a link's backlog cost nothing and control messages never queue, so no latency here means much.
- A disk parks 1 GiB/s. Unmapping takes 1 ms. Processors are infinitely fast.
- Hosts offer 20 to 157 GB, and one in a hundred 240 GB. A container spills 3.4 to 10 GB at up to
  500 MB/s, then faults once a second. It ends after ten minutes on average, and another starts.

## Three flaws that it found

**Rerouting fed the congestion that set it off.** A write that is 30 ms late goes to another stripe as
well. When the volume's own uplink is the queue, every donor is late, and each batch was sent again
every 30 ms. A herd on 240 hosts with thin uplinks had not ended after ten minutes of computing. Backing
off when a late write beat its replacement seemed to cure it, until a harder case (40 hosts, five
times the uplinks' rate offered, 11 s at best) took 365 s: nothing comes back to learn from while the
queue grows. With each batch also doubling its own wait, six seeds took 19.5 to 25.5 s.

**A busy volume was scattered.** Placement prefers the last stripe's donors, but their answers queue
behind the volume's own writes and missed the 5 ms grace. So the preference did nothing: raising it
eightfold left 130 donors a container at 130. Half of that was the link model's doing, and went with
the 10 ms allowance. Now the last donors are waited for while there is still room to write.

**And then it was too concentrated.** Two donors could share gigabytes of one volume, more than they
can save if they reclaim together. So all but the home donor now change every 8 slabs. With 240 hosts
and two copies, a tenth of the donors reclaiming everything at once:

| | donors a container | lost | longest reclaim | whole after |
|---|---|---|---|---|
| scattered (6 racks; the others have 12) | 131 | 0 | 1.55 s | 26 s |
| no bound | about 7 | **0.66 GB** | 1.6 | 42 |
| 16 slabs, two seeds | 18 | 0 | 0.9-1.1 | 28-35 |
| **8 slabs**, three seeds | 29-34 | 0 | 0.9-1.3 | 24-26 |
| 4 slabs, two seeds | 56-58 | 0 | 1.0-1.2 | 35-36 |

With that, and with only other volumes' slabs counting against a home, the fullest of 2,400 donors
went from 1.99 times its share to 1.35.

## Three more, after writing behind

Before donors [wrote behind](write-behind.md), the full-sized storms had three misses: 4+2 lost 0.13 GB
when a tenth of 240 donors reclaimed, the fullest donor's reclaim took 1.6 s and dropped 3.8 GB unasked,
and a rack lost during the herd took 39.5 s to repair. Afterwards they did not finish at all: five runs
were stopped after 20 to 35 minutes and 13 to 16 GB. The simulator was only partly to blame.

**Strain scattered every volume.** In a herd all disks are at their limit, and a donor's strain comes
and goes within a second. It outweighed every reason to stay, so a volume had a new donor for most of
its stripes. On 240 hosts:

| a donor's strain counts | donors a container | calm, kB/s a host | herd | rack: whole after | memory of the run |
|---|---|---|---|---|---|
| always | 151 | 12.0 | 34.5 s | 14 s | 1.3 GB |
| never against a donor that the volume would stay on | 34 | 4.1 | 35 | 18 | 0.5 |
| the same, but against a home with 8 slabs or more when it is full | 44 | 4.8 | 36.5 | 21 | 0.6 |
| **not until the volume has 8 slabs there** | 59 | 6.9 | 32 | 14.5 | 0.7 |

The second looked best, but at full size a rack lost during the herd then took 32.5 s, with volumes
waiting on homes whose disks were behind. With the last it took 23 s.

**Repair hedged its own reads.** When repair fills the links, every read of it is 30 ms late, and a hedge
of a coded page asks five more donors. Now a repair waits half a second. It also read the cells of a row
once to decode the lost page and again for their own; now it goes row by row. Seconds until 4+2 was whole:

| | a tenth of 240 reclaim | a rack of 20 in 240 | a tenth of 2,400 reclaim |
|---|---|---|---|
| before | 40 | 51 | |
| patient reads | 28.5 | 27 | 35 |
| and row by row | 25 | | **27** |

**The simulator's own time** went on cache misses: in the tree of pending events, and in a look at all of
a volume's stripes for each new one. With events in buckets of a millisecond, that look left out, and the
heap on huge pages, the storms on 240 hosts went from 116 to 72 s, and with less scatter to 58 s. For 4+2
the cure for hedging saved as much again. That is twice as fast, not the several times hoped for: what is
left is two fifths passes over stripes, and the rest is spread thinly over the shipped code.

## The storms

| at full size | 2 copies | 4+2 | 3 copies |
|---|---|---|---|
| **Herd**, 3,000 in one second: 20 TB out after | 61.5 s | 28 s | 83.5 s |
| to local disk / first acknowledgement, p99 | none / 33 ms | none / 23 ms | none / 52 ms |
| lent / fullest donor over its share / donors a container | 40 TB / 1.46 / 72 | 33 TB / 1.10 / 57 | 60 TB / 1.34 / 126 |
| **Rack** of 40 loses power: degraded / lost | 581 GB / 0 | 1,550 GB / 0 | 820 GB / 0 |
| nine tenths repaired / whole after | 10.5 / 14 s | 10.5 / 14 s | 10.5 / 14.5 s |
| **Reclaim** by the fullest donor, a tenth of its borrowers paused | 45 GB from 272 | 29 GB from 285 | 68 GB from 449 |
| took / parked / dropped / lost | 0.023 s / 4.5 GB / 0 / 0 | 0.021 s / 3.1 GB / 0 / 0 | 0.035 s / 7.6 GB / 0 / 0 |
| whole after | 9 s | 8 s | 9 s |
| **A tenth of the donors** reclaim everything at once | 4.1 TB | 3.3 TB | 6.3 TB |
| longest reclaim / parked / dropped / lost | 0.23 s / 375 GB / 0 / 0 | 0.13 s / 308 GB / 0 / 0 | 0.03 s / 66 GB / 0 / 0 |
| nine tenths repaired / whole after | 7.7 / 13.2 s | 22 / **31.6 s** | 16.5 / **43.5 s** |
| **Rack during the herd**: degraded / lost | 171 GB / 0 | 580 GB / 0 | 262 GB / 0 |
| nine tenths repaired / whole after | 11 / 17 s | 11 / 13.5 s | 11 / 17.5 s |
| All 20 TB read back afterwards: wrong / lost | 0 / 0 | 0 / 0 | 0 / 0 |

The rack during the herd is a run of its own. The others are one run, in that order. Two copies, and the rack during the herd
with 4+2, are from 34e48e6, which [goes round slow disks](slow-disks.md) and measures them more warily; the rest are from c055cf6.
Before that change the herd with 2 copies took 52.5 s, and 4+2 was whole 27.2 s after a tenth had reclaimed. **Now that takes
over 30 s, as it does with 3 copies.** [Mending the decoding](write-behind.md#decoding-from-busy-disks) took it only from 33.1 s to
31.6. The reclaims are so short because a simulated unmapping takes 1 ms.

## Repair sent its writes twice

A repair's write went to another stripe too after 30 ms, like a page-out. When a tenth of the donors reclaim, the uplinks of the
busiest racks fill, every write there is late, and the second copies filled them further, until donors looked silent. The last
volumes to finish were all in one rack. Nobody waits for such a write, so it now gets a second; a rescue still gets 30 ms.

Seconds until nine tenths were repaired, and all. The smaller fleet is `spillway_sim fleet --hosts=400 --racks=20 --containers=500
-- herd reclaim-tenth`, which takes four minutes.

| | 3 copies, 400 hosts | 4+2, 400 hosts | 4+2, full size |
|---|---|---|---|
| before, with [no assumed disk speed](slow-disks.md#no-assumed-speed) | 23.5 / 34.5 | 20.2 / 26.7 | 22.1 / 39.6 |
| at most 250 ms of the rate in flight (not kept) | 19.5 / 32.0 | 15.7 / 25.7 | |
| **a second before a write goes elsewhere** | 12.0 / 20.5 | | 16.7 / 30.2 |
| and a second before a read does (not kept) | 11.0 / 19.5 | 12.7 / 19.7 | 14.2 / 30.2 |
| **a second for writes, and the full rate once overdue** | 12.0 / 19.5 | 15.7 / 21.2 | |

The first guess was that too much was in flight, and it was wrong. At full size the end did not move with the patience of reads, so
it is presumably set by the host with the most containers, which share one `repair_rate`. Each also slowed down as its backlog shrank,
even when overdue, and no longer does. The last row, and three copies, have yet to be run at full size.

## Beyond the promise

From where the pages lay after the herd, with each failure drawn 2,000 times: the chance that any
page is lost, and the mean loss. One rack alone never lost any.

| | 2 copies | 2 copies, copysets | 3 copies | 4+2 |
|---|---|---|---|---|
| two hosts | 6.5%, 0.007 GB | 0.5%, 0.007 GB | 0 | 0 |
| a rack and one host | **86%, 0.27 GB** | 18%, 0.28 GB | 0 | 0 |
| a rack and two hosts | 98%, 0.56 GB | 33%, 0.57 GB | 0.9%, 0.0008 GB | 2.9%, 0.009 GB |
| 24 hosts | 100%, 1.9 GB | 74%, 1.9 GB | 23%, 0.016 GB | 64%, 0.34 GB |

So with two copies, a rack and one more host usually lose pages, of 2.8 containers on average, beside
the 51 or so that ran on those hosts. The column for copysets is from before writing
behind, when a volume had half as many donors: 2 copies then stood at 70%, 0.28 GB and 1.3 containers.

## Copysets

Here each volume was given one of 200 fixed groups of 12 hosts as its candidates. Losses become a
quarter as frequent and four times as large, and hit as many containers (1.2 against 1.3). The price
is too high. The fullest donor has 2.18 times its share, against 1.35 then. And when a tenth of the donors
reclaim, two in one group share so much that **19 GB were lost**. Placement stays random.

## Control traffic

What one host sends, on average, in handshakes and in frames other than reads and writes; without
TCP's headers. There are 1.25 containers a host, of 512 MiB each so that 10,000 hosts fit.

| hosts | 100 | 1,000 | 2,400 | 10,000 |
|---|---|---|---|---|
| calm, bytes a second | 874 | 859 | 885 | 851 |
| in the herd, kB a second | 22.0 | 19.7 | 19.7 | 19.7 |

With the full 6.7 GB a container it is 7.9 kB a second in calm, and 20 kB in the herd. Membership is not
simulated, so Serf's traffic is not in these.

Before writing behind, calm was 225 to 304 bytes a second, and after it 1,560 to 1,680. There were two causes.
One was the scatter above, since each donor of a volume gets a renewal every 2 s. The other is that a volume
now leases a fresh stripe instead of filling scattered holes, and each placement costs a few handshakes:
with that rule taken out, 783 fell to 372. It stays, since it saved the disks far more; it was not tried again once pages were gathered. The simulation
also overstates it, because each of its faults rewrites a sixteenth of a slab.

With so little lent (1.5% of the pool) the fullest donor has up to 4 times its share, since a home
keeps up to 2 GiB of a volume however small its share is.
