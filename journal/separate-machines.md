# On separate machines

Every other test models hosts as processes on one machine, where a round trip takes microseconds and
a host dies by a signal. `tests/machines` puts [the audit](independent-check.md)'s recorded client
and checker on real ones. The question was what had been tuned to loopback without anyone knowing.

The machines were small shared virtual machines (Linux 7.3, cgroup v1, 4 GiB a core). Their traffic
went through tunnels that used their own cores, so **a round trip took about 1.5 ms**, a hundred
times what Spillway is designed for. Their processors differ by up to a factor of two. The figures
say how Spillway scales and whether it stays right, not how fast it is.

## To repeat it

On each machine, as root: a built tree with `ninja -C build spillway model puppet hazards`, the packages of
`scripts/install-packages workloads test`, one secret, and a file system of its own for the agent,
since it will be filled. The faults change the machine's clock and firewall.

```sh
export PYTHONPATH=tests:. HERE=/var/tmp/records/$(hostname)
machines="/usr/bin/python3 -m machines"
$machines serve $HERE --rack r1 --listen 10.0.0.1:7460 --secret-file /root/secret \
    --disk /mnt/scratch --lend 2G --peers 10.0.0.{1..24}:7460 &
$machines load $HERE --seed 1 --until $UNIX_TIME &
$machines disturb $HERE --seed 1 --until $UNIX_TIME --mean-gap 90 &
```

`serve` uses the swap engine unless it is given `--engine userfaultfd`. Programs then have their host's protection, so vary that with
`--set 'protection="4+2"'`. A machine without `CAP_SYS_RESOURCE` needs `--set modelled=true`. `disturb` then also kills the swap server,
and P5 also fails if a host's areas store more than its containers need for 30 s. Afterwards, run `spillway swap off` before stopping any donor.

| command | does |
|---|---|
| `serve` | Runs the agent, and notes its status each second. |
| `load` | Keeps two borrowers going, each with 2 or 3 copies or 4+2. One is a device of 128 MiB: filled, given 400 overlapping requests a second for 45 to 150 s, read whole, and killed. The other is a program: one of ten real ones at 20% over its limit, whose output must match, or one that checks itself: `model`, `puppet`, a walk along pointers, or bare forks. |
| `disturb` | Now and then, for up to 25 s: pauses agent and borrowers, drops their packets (all, all incoming, or 1 to 20%), fills the disk, or sets the clock off by 40 s to 400 days. |
| `strike` | One of those, a reclaim, or the agent's death, at once. |
| `measure`, `table` | The throughput below. |

Cut power, part racks and slow disks or links with the hypervisor. After a power cut, start the three
commands again. Keep losses a minute apart, or they are [beyond the model](../docs/fault-model.md).
List those faults in a file, copy the directories to one place, and:

```sh
$machines check records/* --outside faults.json
# [{"fault": "power", "hosts": ["a", "b"], "began": 1799090000, "ended": 1799090020}, ...]
# The names are power, partition, pause, lose_packets, slow_link and slow_disk.
```

| | is broken by |
|---|---|
| P1 | A failed read, a SIGBUS, or any `lost_bytes`. |
| P2 | A page that is not the latest write, or a wrong output. |
| P3 | A reclaim of over 2 s, or one after which the kernel counts over 8 MiB more than the idle agent had. |
| P4 | A failed write. |
| P5 | A donor lending to a volume 30 s after its host last saw it. As the model says, the time starts again when that donor has been silent or without its disk. |
| P6 | A crash, a program that takes over 600 s, a refusal while the agent is up, or a volume degraded 30 s after the last fault on its host or its donors. |

A device's requests are judged when it ends, so a power cut takes the last two minutes of that
host's own record with it. Devices are told apart by their process ids, so two with the same id on
different machines can hide each other from the check of P5.

## Each fault by itself

24 machines of two cores, in four racks. One after another: a killed agent; a host's power; a rack
cut off; two racks unheard by the other two; a paused rack, and a frozen one; a deaf rack; 5% loss
everywhere; every clock jumping; a rack's disks full, and at 5 MiB/s; every host reclaiming at once;
a rack cut off and then powered off.

In 165 devices (42 million pages checked) and 149 programs, no byte was wrong or lost. The longest
reclaim took 0.56 s, and the longest release 17 s. But **P6 was broken three times:** volumes of only
240 MiB were still degraded 31 s after the faults had ended.

### Repair was limited by the round trip

While its program is faulting, a volume kept two moves of 4 to 16 pages in flight, so that a fault
never queues behind much. A move takes two round trips. On loopback that allows hundreds of MiB/s,
and the pace is what limits repair. Here it allowed 3 to 8 MiB/s, whatever the pace asked for. A
gibibyte would have gone unprotected for minutes. The simulator's 20 µs had hidden it too.

| option | |
|---|---|
| A larger window always | Not tried: on a fast network, it is the queue that the small one is there to avoid. |
| Grow it with the time that moves take, or once repair is late | Not at first: full links slow moves down too. [Busy disks](write-behind.md#on-a-saturated-disk) later called for it. |
| **Grow it with the quickest move's time** | That is distance, not queueing. Under a millisecond nothing changes. |

`Repair.IsOnTimeUnderLoadWhenRoundTripsTakeMilliseconds` loses the home donor of a gibibyte's worth of
pages, 4 ms away. Before, 23% were repaired in 15 s; now all are.

With that fixed, every host reclaimed at once again, and all volumes were whole within 16 s. That
run added a rack's reclaim with slow disks, with full disks, and with 80 ms round trips; a rack's
agents killed; and a rack's links cut to 3 Mbit/s. Nothing was lost in 17 million pages and 65
programs, and the longest reclaim took 0.72 s.

On the 3 Mbit/s links, volumes took their donors for silent and kept calling anew, and one request
waited for the whole 25 s. That costs only time, and was left so. One volume was degraded for 31 s,
until 9 s after the cap was lifted. The checker called that a violation, because slow links were
missing from its list of faults. Its first draft had also ignored faults on a volume's donors, and so
took two faults in a row for one late repair. Both were mended before the next run.

## Half an hour of random faults

The same 24 machines, for 32 minutes. `disturb` struck each about every 90 s, 471 times in all. On
top of that came 24 larger faults, drawn at random, a minute apart but for a gap of five minutes and
two of two. Over half came with a lossy, slow or reordering link on one rack.

| larger fault | times |
|---|---|
| a rack lost power, in three cases after being cut off | 5 |
| a host lost power; a host was destroyed, and replaced with an empty disk | 2; 1 |
| a rack's agents were killed; a rack was frozen | 2; 2 |
| racks were parted both ways; one way | 2; 3 |
| a rack reclaimed everything; all hosts did; a rack did with disks just cut to 5 MiB/s | 3; 2; 2 |

| | 427 devices, 15 million requests, 109 million pages checked; 459 programs, 406 GiB out, 932 GiB in |
|---|---|
| P1, P2, P4 | No wrong byte, failed request or failed program. No donor dropped a slab. |
| P3 | **Five of 78 reclaims were late,** by up to 7.3 s. All were among the 12 on slow disks. Since then [the deadline wins](write-behind.md#when-the-disk-changes-afterwards). |
| P5 | The longest release took 17 s. |
| P6 | No crash or hang. The longest request took 35 s. The longest recovery took 29.8 s, of which it stood still for 18 while a donor was deaf; the next took 21 s, and all others under 12. |

The devices and programs that were still running 90 s after the end, on 11 machines, were not judged.

### A reclaim did not hear its answers

One late reclaim, of 2.9 s, had only healthy borrowers and parked nothing. A donor whose disk is far
behind stops reading from borrowers whose writes it is holding. Their releases were queued behind
those writes, so it took them for silent and waited for the slow disk. Now a donor reads on during a
reclaim, and while it is that far behind it refuses writes to the slabs that it has recalled.
`WriteBehind.HearsReleasesBehindWritesThatWaitForASlowDisk` took 3.3 s before, and takes under 0.5 s.

With that fix, in three minutes more, each rack in turn had its disks
cut and then reclaimed, with no other disturbance, and then one lost power. All 24 reclaims ended
within 1.0 s, and no promise was broken in 37 devices and 42 programs.

### What remained

In the other four, of 3.0 to 9.3 s, a borrower was paused or cut off, so its slabs had to be parked,
on a disk that had just become many times slower. The donor then has to be late or to destroy what
may be last copies. At the time it chose to be late. Now it is on time, and that
[counts as its loss](../docs/fault-model.md).

## The half hour again

Commit 425f75c, after that change and others to placement, repair and sending. Again 24 machines of two
cores in four racks, for 35 minutes. The idle round trip was 1.8 ms (1.5 to 2.7 by machine). `disturb`
struck 520 times. There were 34 larger faults, in a random order and about a minute apart, with more
slow disks than before. Fifteen came with a lossy, slow or reordering link on one rack.

| larger fault | times |
|---|---|
| a rack lost power, in four cases after being cut off | 7 |
| a host lost power; a host was destroyed, and replaced with an empty disk | 2; 1 |
| a rack's agents were killed; a rack was frozen | 2; 2 |
| racks were parted both ways; one way | 2; 3 |
| a rack reclaimed everything; all hosts did; a rack did with full disks | 2; 2; 2 |
| a rack reclaimed with disks just cut to 5 MiB/s; the same while another rack was cut off | 4; 5 |

**The verdict was "broken": one real loss of pages, and eight alarms that were the test's own.**

| | 482 devices, 16 million requests, 115 million pages checked; 439 programs, 360 GiB out, 795 GiB in |
|---|---|
| P1 | **One device lost pages,** and 1,323 of its reads failed. See below. |
| P2 | No device read a wrong byte. One `redis` printed a wrong digest, through its own bug. |
| P3 | All 126 reclaims were on time, the longest in 1.65 s. Of the 54 on slow disks, 31 dropped unsaved pages. |
| P4 | No write failed. |
| P5 | The longest release took 20 s. |
| P6 | No crash. The longest request took 43 s, and the longest recovery 25 s. Seven runs of `matmul` were given up after 600 s: they had the wrong library. |

Every device and program was judged, except those that a power cut took.

### A partition hid two racks

A device with 4+2 started while two racks were parted from the other two. `peers` gave no racks, so it
learned them from the donors that answered, concluded that the cluster had two, and put three members of
each stripe in each. Such a stripe was graded *crowded*. So is one spread 2+2+1+1, which is the best
that four racks allow. After the partition the volume therefore found no better grade to move to, and
`degraded_bytes` was zero. 38 s later one of its two racks reclaimed on slow disks while the device was
cut off. Losing one rack is within the model.

| option | |
|---|---|
| Require racks in `peers` | Not done: they are a hint, and the donors know better. |
| Count such stripes as degraded | Not done: a cluster of one rack would be degraded for ever. |
| **A grade of its own, below crowded** | The pages move up once more racks answer. Alone, it leaves them exposed until then. |
| **Take a host that was never heard for another rack** | As far as is needed to survive a rack's loss. The volume then uses copies, or its disk, as it would if the racks were listed. The price: a cluster of too few racks, unlisted, does the same while a host is silent. |

The two `HiddenRacks` unit tests each lose pages without these. What is left is in
[the model](../docs/fault-model.md): racks that refuse connections from a volume's start.

Before the half hour was repeated, six minutes were aimed at that fix (821e46c), with `disturb` as
before: three times the racks were parted two and two, the first time as all volumes began, and about 36 s
after each a rack was lost. 23 volumes fell back on copies, and none put a stripe in too few racks. No
promise was broken in 86 devices (21 million pages) and 83 programs.

That device logged its lost pages, but its status showed them as `degraded_bytes`, and `lost_bytes` stayed
zero. A page was counted only once it was *proved* lost, and not if a donor that it needed answered with
an error, or refused connections beside a torn one. Unit tests show both, though which of them struck here
is not known. Now such a page counts until it is read again. Only the proof lets a torn slab go.

### The test's own faults

`redis` took one `recv` with `MSG_WAITALL` for a batch of replies, and a pause's SIGSTOP cuts that short.
Its digest was exactly that of the right replies less their last 430 bytes. Stopped and continued without
Spillway, it was wrong three times of three. It now reads on.

For the first 18 minutes the machines had the reference BLAS instead of OpenBLAS, by a slip in setting
them up. With it `matmul` pages in 590 GiB instead of 4, and takes 478 s even on loopback with no fault;
its output is right. The one run that was looked at on the machines was paging steadily. The library was put
right in mid-run. All seven late runs had begun before that, and the ten that ended of those begun
after took 64 to 229 s.

## The third half hour

Commit 2659d69, with new seeds. Again 24 machines of two cores in four racks, for 36 minutes. The idle round
trip was 1.4 ms (1.1 to 1.8 by machine). `disturb` struck 528 times. There were 32 larger faults, about a
minute apart, in a random order but for the first. Eleven came with a lossy, slow or reordering link on one rack.

| larger fault | times |
|---|---|
| racks were parted two and two, and one was lost: by power; by a reclaim on slow disks; by killing its agents | 4; 3; 1 |
| a rack lost power, in two cases after being cut off | 4 |
| a host lost power; a host was destroyed, and replaced with an empty disk | 2; 1 |
| a rack's agents were killed; a rack was frozen | 1; 2 |
| racks were parted both ways; one way; every link lost 5% | 1; 3; 1 |
| a rack reclaimed everything; all hosts did; a rack did with full disks | 1; 2; 2 |
| a rack reclaimed with disks just cut to 5 MiB/s; the same while another rack was cut off | 2; 2 |

The first row is what lost pages before. 121 volumes began during those partitions, all of the first 48 among
them. The rack went twice while the partition lasted, and twice each 3, 15 and 36 s after it.

**No promise was broken.**

| | 490 devices, 17 million requests, 122 million pages checked; 752 programs, 937 GiB out, 1,368 GiB in |
|---|---|
| P1, P2, P4 | No lost page, wrong byte, failed request or failed program. |
| P3 | All 108 reclaims were on time, the longest in 1.90 s. Of the 42 on slow disks, 30 dropped unsaved pages; no other did. |
| P5 | The longest release took 24 s. |
| P6 | No crash or hang. The longest request took 33 s, and the longest recovery 19 s. |

Every device and program was judged, except those that a power cut or the destroyed host took. Also:

- Twenty programs, 14 of them `sqlite`, took longer than the 180 s that the audit allows on one machine; the
  longest took 251 s. Here, as in the earlier runs, the programs are larger and the limit is 600 s.
- In those 30 reclaims, donors logged 95 times that they had "dropped the last copy" of a volume's pages, and
  none was missed. A donor knows only that the volume asked it to keep the slab, so the line says too much.

## The fourth half hour

Commit 32cc2bb, with new seeds, after changes to writing behind, to the repair of 4+2 and to the pager. The load gained
`strings`, a walk along pointers and bare forks (9de16b0). Again 24 machines of two cores in four racks, for 40 minutes. The idle
round trip was 1.3 ms (1.0 to 2.9 by machine). `disturb` struck 580 times. There were 36 larger faults in a random order,
about a minute apart. Fourteen came with a lossy, slow or reordering link on one rack.

| larger fault | times |
|---|---|
| racks were parted two and two, and one was lost: by power; by a reclaim on slow disks; by killing its agents | 2; 2; 1 |
| a rack lost power, in two cases after being cut off | 4 |
| a host lost power; a host was destroyed, and replaced with an empty disk | 2; 1 |
| a rack's agents were killed; a rack was frozen; a rack's disks were slow for 40 s | 2; 2; 2 |
| racks were parted both ways; one way; every link lost 5% | 2; 3; 1 |
| a rack reclaimed everything; all hosts did; a rack did with full disks | 1; 3; 2 |
| a rack reclaimed with disks just cut to 5 MiB/s; the same while another rack was cut off | 3; 3 |

**The verdict was "broken": no run of `strings` ended in time.** Nothing else was.

| | 554 devices, 19 million requests, 137 million pages checked; 678 programs, 432 GiB out, 959 GiB in |
|---|---|
| P1, P2, P4 | No lost page, wrong byte or failed request. |
| P3 | All 138 reclaims were on time, the longest in 1.65 s. Of the 48 on slow disks, 19 dropped unsaved pages; no other did. |
| P5 | The longest release took 18 s. |
| P6 | **All 19 runs of `strings` were given up after 600 s.** No other program took over 248 s. No crash. The longest request took 36 s, and the longest recovery 10 s. |

What still ran 140 s after the last larger fault was not judged. Of that, only six more `strings` had begun before it.

### Slow faults were not read ahead of

The ten runs of `strings` that were looked at had not hung. They took about 600 faults a second, and little was read ahead.
Only a shadow [followed pointers](pointer-walks.md#when-faults-are-slow), and a thread whose faults take milliseconds keeps none.

With that mended (4961d0a), the first 18 minutes were repeated with the same seeds and 17 larger faults. No new load began after the
fifteenth minute. The walk along pointers took 11 s instead of 109, at the median. Five runs of `strings` ended rightly, in 395 to 588 s, and five
had not ended. **One was again given up after 600 s, so the verdict is still "broken", and that is open.** The run of 588 s still
took 262,000 faults of 2 ms each. The test was left as it is.

No other promise was broken in 218 devices (54 million pages) and 333 programs. The longest of 60 reclaims took 1.64 s,
the longest release 17 s, and the longest recovery 11 s.

## The fourth half hour again

Commit 062481f, after another fix to [following pointers](pointer-walks.md). The whole 40 minutes were repeated with the same 36 larger
faults and the same seeds, except on the replaced host after its return. The idle round trip was longer: 1.8 ms (1.3 to 3.2 by
machine). `disturb` struck 555 times.

In the 33rd minute one machine vanished, unplanned. Its provider took it back or it ran out of memory; each of the others had over
6.5 of its 8 GiB available six minutes later. Its records went with it, so its own devices and programs were not judged. All
others were, except those that a power cut or the destroyed host took.

**The verdict was "broken": `strings` is still too slow, and one volume never recovered from that machine's loss.**

| | 23 machines; 534 devices, 18 million requests, 129 million pages checked; 495 programs, 305 GiB out, 675 GiB in |
|---|---|
| P1, P2, P4 | No wrong byte or failed request. One volume had 40 MiB out of reach for good. See below. |
| P3 | All 134 reclaims were on time, the longest in 1.81 s. Of the 46 on slow disks, 22 dropped unsaved pages; no other did. |
| P5 | The longest release took 25 s. |
| P6 | **16 of 19 runs of `strings` were given up after 600 s.** The other three ended rightly, in 518 to 594 s. **That volume's `jvm` was given up too.** No crash. The longest request took 32 s, and the longest other recovery 14 s. |

Seven runs of `strings` were looked at. They took 180 to 310 faults a second, and waited 3 to 5 ms for each on average. This run cannot
say what the fix gained, because other programs were slower too: `sqlite` took up to 467 s, where none had passed 248. **It is open.**

### A rack, and then a host

The volume had 4+2. A rack's agents were killed, two of its donors among them. The repair stopped with 40 MiB left, while a third donor
was cut off. About 15 s after the kill, and just before that donor came back, the machine vanished, which was a fourth. That is a
rack and a host before protection was whole, and so [beyond the model](../docs/fault-model.md). It is read from the logs' times: which
donors held those stripes was not seen.

A vanished host is only silent, so the volume waited for it. It showed the pages as `degraded_bytes`, not as lost, for the 515 s until
the program was given up. The 10 minutes after which a page-in fails had not passed. The check does not allow for a second loss, and
was left as it is.

## Scaling

128 machines of one core formed 16 clusters of 8, then 4 of 32, then one, always in four racks. So
the processors and the load on whatever lies beneath them were the same each time. Every machine
lent, and ran a program at twice its limit of 256 MiB that checks and rewrites all its memory in
turn, with two copies. Each row is the mean of all 128 over 30 s, in one run.

```sh
$machines measure $HERE --at $UNIX_TIME --seconds 30 --label 128    # On each, beside `serve`.
$machines table records/*
```

Before the second half hour:

| machines | round trip, idle | a machine pages out | and serves as a donor | a cluster serves | cores: agent | pager | whole machine |
|---|---|---|---|---|---|---|---|
| 8 | 1.44 ms | 14.0 MiB/s | 57.2 MiB/s | 457 MiB/s | 0.04 | 0.17 | 0.81 |
| 32 | 1.52 ms | 13.6 MiB/s | 56.6 MiB/s | 1,810 MiB/s | 0.04 | 0.17 | 0.81 |
| 128 | 1.65 ms | 13.2 MiB/s | 54.4 MiB/s | 6,967 MiB/s | 0.04 | 0.17 | 0.81 |

A machine does 5% less among 128 than among 8; the aim was within 20%. What a donor serves is two
copies of each page-out, and about twice as many page-ins as page-outs. The rest of the busy core is
the program, the kernel and the tunnel. With one small volume a machine, each volume uses only a few
donors at any size, so this says little about 25 containers a host: see [the fleet](fleet.md).

This run also showed that `pages_in` was about 40% above what donors had served. It counted a page
when a direct read looked it up, and again when that read gave up and the volume fetched it, which
on loopback hardly happens. That is fixed. The cause remains: the 10 ms before a read is hedged and
the 30 ms before a write goes elsewhere are constants, and here each machine hedged 13 reads and
rerouted 3 writes a second with no fault at all.

Again on 062481f, on other machines:

| machines | round trip, idle | a machine pages out | and serves as a donor | a cluster serves | cores: agent | pager | whole machine |
|---|---|---|---|---|---|---|---|
| 8 | 1.68 ms | 15.4 MiB/s | 62.9 MiB/s | 503 MiB/s | 0.05 | 0.12 | 0.78 |
| 32 | 1.78 ms | 15.6 MiB/s | 63.7 MiB/s | 2,038 MiB/s | 0.05 | 0.12 | 0.79 |
| 128 | 1.76 ms | 15.8 MiB/s | 64.8 MiB/s | 8,296 MiB/s | 0.05 | 0.12 | 0.78 |

A machine does 3% more among 128 than among 8, which one run cannot tell from no change: the fastest machine paged
two to three times as much as the slowest. Each still hedged 10 reads and rerouted 3 writes a second. An attempt on 4961d0a gave no
figures: its machines lacked `python3-pytest` and `nftables`, which `serve` needs.
