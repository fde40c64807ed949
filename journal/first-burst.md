# The first burst of page-outs

## The problem

The report counts only waits for page-ins, and on DuckDB those came to 12 s for eight threads, which could not explain a run that was 7 s
too long. So we read `/proc/PID/task/*/wchan` of every thread of the job each 4 ms. Its threads spent **49 s** in `handle_userfault`, and half
of that in one stretch of three seconds, when the job first passed its limit. Threads blocked, in each second from the sixth:

    0  4.9  7.6  7.5  3.3  1.2  1.3  1.0  0.4 ...

Everything that leaves then is dirty, and goes into slabs that do not exist yet.

**The wrong guess** was the donors' shared disk, as [so often before](slow-disks.md). With `unsaved_floor = "16G"` the stretch was still about 2 s. `perf`
showed two donors' `slab-memory` threads at 100% throughout it. In a virtual machine whose host takes free pages back, one thread gets new memory
at [0.45 GiB/s](polling.md#programs-with-many-threads). A volume fills one stripe at a time, and leased the next only half a stripe ahead, which at
2 GiB/s is 8 ms.

## Options

| | |
|---|---|
| Donors keep a pool of slabs that are ready | Not built. It takes idle memory from every host for the sake of the few that are spilling. |
| A volume writes to several stripes at once | Not built. Neighbouring pages would lie on different donors, and reads would lose [their one awake donor](polling.md). |
| Lease up to eight stripes ahead by how much was *written* lately | A volume that only overwrites then holds more than it needs. `OverwritingHoldsLittleMoreThanTheLivePages` failed. |
| **The same by how much the volume has *grown* lately; and donors fill new slabs on four threads** | Chosen (2eec528). |

The extra stripes are asked for only while donors have room to spare, never come from the local disk, and go back after a second or two without growth.

## What it gave

DuckDB at 20% over, on 14 cores of a Xeon virtual machine whose other cores and disk had other work. Single runs.

| | seconds that threads were blocked: in that stretch | in all | wall time |
|---|---|---|---|
| before | 23, 17, 20 | 49, 44, 48 | 30.4, 32.7, 30.4 |
| after | 11 | 37 | 27.4 |

What is left of the stretch is the disk: the donors wrote 0.4 to 1.2 GB/s in it. When other work had that disk, the same stretch took 10 s.
On a machine whose host leaves it its memory there is less to gain: [DuckDB went from 1.51 to 1.46](engines.md#against-aa5b859), which is within its noise.

## Where DuckDB's threads wait now

From timers in the pager, with `unsaved_floor = "16G"`, in a run of 27.3 s whose threads were blocked for 35 s. With enough memory it takes 22 to 24.

| | count | seconds |
|---|---|---|
| Page-ins that a thread waits for, of 21 pages on average | 47,000 | 9.4 |
| First touches: waiting for room, mostly in the first burst | | 9.2 |
| First touches: filling 33 pages on average | 36,000 | 4.3 |
| Fault threads waiting for their turn to read the userfaultfd, and then reading it | 76,000 | 9.4 + 2.9 |

The last row is the price of [reading no event during a copy](data-path.md#what-a-read-of-the-userfaultfd-still-waits-for). Its allocator makes 11,000 `madvise`
calls in bursts, and each holds the turn for 110 µs. Waiters that spin for 300 µs and leave as soon as another has read their fault cut the 9.4 s to 5.1, but the threads'
blocked time only from 35 s to 33, and the wall time not at all. Eight threads faulting at random got 76,000 and 87,000 a second with that, and 88,000 and 72,000
without. It was dropped.

The pager's 38 s of CPU time in a profiled run have no peak left to remove:

| | seconds |
|---|---|
| `UFFDIO_COPY` of 15 GiB, of which 9 are zeros that the job's own threads would otherwise have cleared | 8.8 |
| Sleeping and waking: `epoll_wait`, futexes and `UFFDIO_WAKE` | about 8 |
| Sending, receiving and polling for replies | about 5 |
| The evictors: reading back, fingerprints, sealing | 5.9 |
| Unsealing, spinning on locks, asking threads what call they are in, and the rest | about 10 |

So 15% of the job's 160 s would need half as many pages and faults. [The bound](bound.md#the-engines-at-full-size) says that only accessed bits would give that.
