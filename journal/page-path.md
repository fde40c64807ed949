# The way of a page, under real jobs

**The problem.** The engines slept 350 to 1,500 µs for each major fault, and the server and donors took more processor time than the aim allows for everything.
[Earlier studies](large-transfers.md) had levers that won benchmarks of the device and gained the engines nothing. So each lever here was also tried under a job.

**Method.** Linux 7.3, four loop devices, two copies written through to one disk, 10 µs, eight modelled hosts. Job, server and donors shared 14 processors of a Xeon virtual machine whose other 18 were overloaded.
Whole runs of one build differed by a fifth, so the variants took turns *within* one run, in random order and in slices of 70 to 200 ms. "In the device" is the kernel's mean for a read;
"in the server" runs from taking a request to answering it. Each variant has 2 to 5 s of paging. Sets in which the hypervisor took a tenth of the time or more had reads of 1 to 10 ms, and are not used.
Synthetic loads are medians of three to five runs of 250 ms, in turn. **Nothing was timed on ublk or NBD.**

## The roofline

| four areas, before these changes | a server that does nothing | two copies, through | three, from memory |
|---|---|---|---|
| a lone read after 0.2 to 1 ms, p50 µs | 221 | 426 | 429 |
| eight threads of them | 146 | 219 | 211 |
| one beside a stream of writes | 209 | 395 | 518 |
| 128K reads, 32 deep, MiB/s | 15,600 | 3,100 | 2,960 |
| 128K writes, 32 deep | 15,700 | 720 | 1,300 |
| the server's µs for a page written | 0.7 | 11 | 9 |

25 Gbit/s is 2,980 MiB/s. Reads fill that. So do three copies from memory, which put 3,900 MiB/s on the link. Two copies written through put 1,440 there, which is all that the one disk took.
No part of a write is over a fifth of the server's time: tags 17%, FUSE's copy and pinning 17%, the cipher and its copy 19%, waking donors 8%.
Under DuckDB writes reach 450 to 490 MiB/s and wait 30 ms each, for the disk. Fetches there are not bulk at all: 10,000 to 60,000 reads a second of 32 KiB or less, in bursts.

A lone read pays for up to five wake-ups: the loop driver's worker, the server, the donor, the server again and the program. The first and last cannot be avoided, and are most of the 221 µs.

## Kept

| each alone | under | before | after |
|---|---|---|---|
| **Donors save through a huge page** | a job that takes 3.1 GiB with a limit of 1, three runs each: MiB/s written | 478; 465; 494 | 687; 657; 664 |
| | the same: seconds | 5.5; 4.8; 4.6 | 3.2; 3.4; 3.4 |
| **Small reads of one slab share a request** | DuckDB, two runs: µs in the device | 1,490; 1,594 | 1,326; 1,316 |
| | the same: in the server | 664; 649 | 420; 593 |
| | the same: donors' processors | 1.90; 1.78 | 1.53; 1.56 |
| | bursts of 16 scattered reads beside eight busy threads, mean µs | 3,255 (2,351-4,100) | 3,646 (2,778-4,482) |
| **Ordinary priority** while memory is plentiful | those bursts | 3,235 (2,002-4,710), p99 19,600 | 1,529 (1,334-1,601), p99 4,400 |
| | DuckDB: in the device | 1,178 | 1,022 |
| | 128K writes from memory, MiB/s | 1,299 (1,136-1,459) | 1,683 (1,621-1,797) |
| | memcached: in the device | 259 | 269 |
| and the same nice value for the server's session | DuckDB: in the device | 1,022 | 894 |
| **One thread for all areas** while they have little to do | memcached, two runs: in the device | 265; 251 | 219; 203 |
| | the same: faults served a second | 7,601; 8,008 | 8,129; 8,945 |
| | the same: the server's processors | 1.12; 1.11 | 1.22; 1.26 |
| | DuckDB: in the device, two runs of an earlier version | 1,326; 1,316 | 1,174; 1,418 |

**The huge page.** During that job the disk was busy all the time, at 1,050 MiB/s, and neither deeper queues (32 batches for 12) nor larger writes moved it. What it minded was the number of pieces of memory in a write.
Eight threads that write fresh files directly, median of four runs, MiB/s: from small pages, 1,085 in writes of 256 KiB, 1,050 of 512 and 1,105 of 1,024; from a huge page, 1,730 of 512, 1,660 of 1,024 and 1,710 of 2,048.
That disk is virtual, and a real one may gain less. A huge page for each disk thread would have been 16 MiB in each donor, also during a reclaim, so the threads share two.

**Priority.** A real-time thread wakes where it last ran, even while other processors are idle, and nobody can take that processor from it while it polls. So it takes turns with the loop driver's worker,
or with a donor, one request at a time. But only a real-time thread may allocate from the kernel's reserve, and only it is sure of a processor when its cgroup has little weight.
So a thread above the areas' looks every 100 ms, and makes them real-time for 5 s if under an eighth of the memory or 4 GiB is available, or if one has waited for a processor for 25 ms and three times as long as it ran.
The first rule for waits, 50 ms whatever the thread had run, kept them real-time for half of DuckDB's run. `tests/swap/test_priorities.py` exhausts a guest that began with plenty.

**The shared thread.** With four areas each thread gets a request every 600 µs, too seldom to poll for. One thread gets them all. At first it also sealed everybody's writes, and the reads that took over 1 ms
rose from 0.2% to 1.4%, which ate the gain. Now an area goes back to its own thread after one turn of 200 µs, and stays there while its turns are that long. The table is from before that last condition. **ublk gains nothing from it,** since a queue there belongs to one thread.

## Not kept

Commit 77eac082 has the primary donor, the polls and the levers for large requests behind knobs.

| | before | after | why not |
|---|---|---|---|
| Two areas for four | memcached: 259 µs in the device | 160, in another run | Half the bulk rate: reads 2,650 to 1,390 MiB/s, writes from memory 1,035 to 700. On ublk it is the way to one busy thread: set `swap_areas`. |
| One primary donor for all areas | memcached: donors' processors 2.8; 219 µs | 1.95; 203 | One donor's link and disk would take a copy of everything. Donors that share a machine cannot show that cost. |
| The server polls twice as long | memcached: 265 µs; 1.1 processors | 224; 2.4 | With the shared thread it gained 17 µs in one run and none in the other. |
| Both ends poll four and two times as long, with the shared thread | 219 µs; 4.0 processors in all | 177; 4.8 | With one primary donor, 203 to 199. |
| Nobody polls | memcached: 259 µs; 3.0 processors in all | 332; 1.75 | Polling stays: it buys a fifth of the wait. |
| At most 256 KiB of large reads in flight, and small ones pass them | 8K reads beside 2M reads and writes: 606 µs (541-698) | 505 (411-577) | With the next row, bulk reads fell from 2,650 to 2,170 MiB/s, and a fault as often waits for a large read as behind one. |
| Large reads neither pause writes nor make anybody poll | the same: 606 | 605; 583 | Nothing, but half the donors' time in a stream of reads. |
| Take 256 KiB of writes from FUSE in a turn | the same: 606 | 728 | A read behind them waits longer. |
| `rq_affinity` 2 | bursts, at ordinary priority: 1,400 µs | 1,522 | |
| A lower nice value and a short slice for donors | DuckDB: 894 µs | 879 | |

Not built: a ublk queue for each processor, since no host with ublk could be timed.
`spillway_bench block` still serves each device from one real-time thread, so `make bench-block` shows neither the priority nor the shared thread.

## What is missed

A lone read that comes after an idle millisecond is still about twice that of a server that does nothing, for an aim of 1.2: the donor and the server each sleep once more, and polling through such gaps takes two processors.
While memcached pages, server and donors take about four processors, over half of that for polling.

## Wrong guesses

- That a disk which is busy all the time is at its limit. `fio` agreed, but its buffers were small pages too.
- That demand reads queue behind bulk fetches. Under DuckDB and memcached hardly any read is large.
- That the change of priority could be kept to loop devices. Only modelled hosts may use those, so the benchmark would have timed a server that no user runs.
