# Choosing what leaves

**Problem.** At 2642cefe real engines at 20% over took 1.5 to 2.4 times as long, no better than local zswap. A profile put about half of the loss on the kernel's reclaim:
a TLB shootdown for each dirty 4 KiB page, scattered slots, and LRU on loops. [The time budget](time-budget.md) has what is left. [The manual](../docs/policy.md) says how the policy works.

Unless said, figures are **single runs** at full size, 20% over, on 32-core EPYC virtual machines with cgroup v1, loop devices, two copies and 10 µs. Runs of one build differ by 0.1, and by more
for JVMs, so trust the counters before the times. The seven engines, `matmul` and `graph` were tuned on. No held-out program was run.

**Result.** [Three alternating rounds](../docs/speed.md) miss the aims of 1.15 and 1.5 for the worst. The policy reads more than the kernel's choice did on DuckDB (3.2 GiB for 1.2), Lucene (10.8 for 7.0) and H2 (5.9 for 4.3),
and wins there only by cheaper transfers.

## What an earlier prototype found

It had the same four ideas: bits from page tables, victims by likely next use, joining before a page-out, and written pages as the headroom. Five engines that it had not seen went from 1.78 to 1.28,
and to 1.44-1.62 without merged requests. At a quarter of their size our own seven went only from 1.47 to 1.40, so small sizes mislead. It lost on memcached, DuckDB and `sqlite`.

| it also tried | result |
|---|---|
| Joining every full region | A third of the shootdowns, but one used page hides 2 MiB: Polars read 70% more, and DuckDB 260 MiB for 14. |
| Mapping fetched pages for the program, with `process_vm_readv` | No gain, and it unshares a fork's pages. |
| Writing a region as a huge page, mapping it again, and dropping parts as clean | A quarter fewer shootdowns, a quarter more writes, no gain. |
| Writing a sixth of the limit ahead of need | Only more writes. |
| An age for each page; plain LRU in place of intervals; handing over to the kernel on falling behind | Worse, worse on Dask, and too late. |
| 64 KiB huge pages for the whole host | The best single lever, 1.37 for 1.54, but it reaches every program. |
| A swap device on tmpfs, as the floor of the kernel's own policy | 1.29 for 1.54. |

## What the prototype's loss really was

The guess had been that clearing accessed bits wipes the kernel's history. That may be so, but **the clearing itself was the larger cost.** DuckDB's user time rose from 168 to 219 s under it. On a Xeon virtual machine:

| for a 4 KiB page | ns |
|---|---|
| reading one byte of it; all of it | 15; 375 |
| the same after `MADV_COLD` | 520; 865 |
| `MADV_COLD` itself | 105 |
| `MADV_COLD` within a huge page; reading all of it afterwards | 3; 340 |
| its first fault | 2,500 |
| `MADV_COLLAPSE`, at 1 ms a region | 2,000 |

Under nested paging, setting the bit costs more than reading the page. So the wait between clearings now grows with the number of bits that would be set again, and only pages that have just come back are watched closely.
That also leaves the kernel's lists more of their history.

## Each change

Seconds of wall time; in brackets thousands of major faults, and thread-seconds spent waiting for the lock on the mappings where that was sampled. Columns of one table ran in turn on one machine.

| | unconstrained | 2642cefe | first version |
|---|---|---|---|
| Polars | 21.5 | 43.3 (28) | 31.0 (2.7) |
| DuckDB | 27.3, a slow run | 29.1 (27) | 25.6 (32) |
| H2 | 18.2 | 39.3 (89) | 24.8 (35) |
| XGBoost | 18.1 | 26.1 (5.8) | 24.3 (3.0) |
| Lucene | 27.8 | 65.6 (139) | 40.6 (49) |
| Dask, on a busy host | 32.5 | 52.9 (41) | 38.1 (3.7) |

Shootdowns fell by a factor of 2.4 to 11. In the next table the host took 14 to 193 s from the runs marked *, so their times say nothing.

| | first version | no joining of busy regions | larger fetches | kernel's turn when 1/32 of the limit is unmapped |
|---|---|---|---|---|
| Polars | 39.5* (2.6) | 27.2 (1.8) | 54.7* (3.2) | 33.4* (2.2) |
| XGBoost | 33.9* (2.5) | 31.9* (2.6) | 28.3* (1.0) | 22.8 (2.4) |
| H2 | 29.2 (62) | 31.7 (135) | 27.5 (31) | 28.1 (53) |
| DuckDB | 26.3 (33) | 27.0 (35) | 27.2 (26) | 39.9* (35) |

Larger fetches were kept, and so was the joining of busy regions until [bug 2012](bug-2012-joined-memory-counts-twice-after-a-fork.md). The next three columns also hold writes under way to 32 MiB.

| | the prototype | no optional joins above 20,000 faults a second | joins at any time | the second, with waits that grow eightfold, not threefold (kept) |
|---|---|---|---|---|
| Polars | 27.8 (2.3; 10) | 26.5 (1.8; 3.3) | 26.6 (2.6; 4.9) | 26.1 (1.8; 2.5) |
| XGBoost | 25.5 (2.2; 1.7) | 24.7 (0.6; 0) | 24.0 (0.6; 0) | 23.7 (1.2; 0.4) |
| H2 | 38.2 (111; 29) | 36.9 (57; 19) | 32.4 (65; 21) | 32.4 (59; 30) |
| DuckDB | 25.8 (16; 14) | 27.3 (27; 2.7) | 28.6 (28; 6.1) | 27.5 (26; 1.7) |
| Dask | 27.8 (6.3; 4.5) | 26.1 (6.3; 2.2) | | |

The differences among the last three are within the noise in time. The waits for the lock decided it.

### Programs that were not tuned on

Slowdowns of the kept version, before [bug 1422](bug-1422-joins-fill-holes.md)'s fix. The host was very busy in the runs marked *, which flatters the change on `sqlite`.

| | `sort` | `pandas` | `columns` | `mp-shm` | `pool` | `bgsave` | `sqlite` | `redis` | `go` | `jvm` | `graph`, tuned on | memcached, tuned on |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 2642cefe | 1.71 | 1.45 | 2.11 | 1.36 | 1.61 | 3.61 | 1.88* | 1.38 | 2.34 | 4.30 | 2.40 | 4.96* |
| the policy | 1.12 | 1.19 | 1.26 | 1.15 | 1.31 | 2.24 | 0.95 | 1.30 | 2.22 | 3.81 | 1.77 | 4.67* |

- memcached took 355,000 major faults for 285,000, and on a quiet host [it is 9% slower](../docs/speed.md#what-these-figures-leave-out). The cause is not known.
- `jvm` moved twice the bytes for a small gain. `bgsave` was only 8% over its limit under the policy, since fewer of its pages were copied.
- In `pool`, huge pages that a fork shares were advised out again every second, in vain. The agent's log counts what was advised.
- A figure under 1 can be noise, or the gain from joined regions. What the policy gives a job with enough memory was not timed.

## Other choices

- **No list of mappings.** Regions come from the page tables, and `/proc/kpageflags` and `/proc/kpagecgroup` say whose they are. So no look takes a lock, a new mapping is seen at once, and shared memory that one process maps is served.
- **One thread decides for the whole host,** in slices, and six give the advice. The prototype had seven for each container.
- **No head start.** Paging from 94% of the limit would hide about 0.3 s of the first burst (computed), but would page jobs that fit.
- **Early aging and paging out behind scans are deleted.** The first clearing does the one, and the ranking the other.

## What failed, and wrong guesses

- **Fetched pages that go unused stay.** In DuckDB they held 420 to 650 MiB, half of its overrun. No advice reaches a page that is not mapped, and the kernel does not come to them while written pages lie before them.
  In `matmul` most were even on the active list, as refaults. Giving the kernel its turn cut H2's traffic by a fifth and not its time, and freed nothing in DuckDB. It was not kept.
- I then dismissed those pages, since in a loop they are used in the next pass. [They were the largest lever](unused-fetches.md).
- The first build did nothing, in silence: a thread with descriptors of its own cannot use a `Cgroup`, whose paths lead through the process's. The counts that the agent now logs come from that.
- Shared memory leaves no entry when it is paged out, so its history was forgotten, and a loop over it read 1,268 MiB where it now reads about 600.
- On cgroup v2 a container of 16 MiB once peaked at 17, which fits two joins charged past `memory.high` by our threads. Small containers are now left to the kernel there.
  Larger ones could still pass their limit by a few MiB for a moment; making room before a join, as fetching does, came with [bug 2221](bug-2221-joins-pass-memory-high.md).
- In an emulated guest the deciding thread took 30% of a processor for a job that paged 2 MiB/s. Its pace now follows the container's.

## Levers not yet tried

1. Fetching into free room before any fault. Polars, DuckDB and Dask fall 500 to 900 MiB under their limits between bursts, and then wait for the same pages.
2. Joining or mapping a region as it returns, in place of 512 minor faults, each of which can wait for a join.
3. Writing the likely victims of the next burst ahead, and mapping them again as clean pages.
4. Clearing bits more seldom. The JVMs' user time is a fifth over their unconstrained one, and a replay chooses no worse without fresh bits.
5. Finding why `matmul` reads three quarters of its matrix in every pass.
