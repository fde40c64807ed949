# Engines at the size of a real job, against each aim

[The benchmark](engine-benchmark.md) showed where commit aa5b859 stood. The pager's [data path](data-path.md), [read-ahead](read-ahead.md) and
[choice of victims](victims.md) were then rebuilt. This is the result. Every run has two copies, sealing, 10 µs and no local loan, is paired with
an unconstrained run just before it, and has its output checked. **It is faster and cheaper, and most aims are missed.**
These figures predate the fixes for correctness, which [cost some speed](cost-of-the-fixes.md).

## Against aa5b859

The two builds in turn, three times, on a 32-core EPYC virtual machine (Linux 6.18) that ran nothing else. Slowdowns are of each run; the rest are medians, old → new. The last
row sums the bytes, and takes the geometric mean of all else. `make bench OPTIONS="engine --repeats 3 --seed 8209 --against aa5b859"` repeats it.

| at 20% over | aa5b859 | 51b998b | CPU: pager | donors | GiB in | out | donors' disks | µs p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|
| duckdb | 2.08 2.19 1.84 | 1.53 1.45 1.46 | 72% → 24% | 22% → 5% | 9.6 → 5.3 | 9.9 → 2.1 | 13.6 → 3.8 | 152 → 250 | 7,078 → 1,769 |
| lucene | 2.40 2.06 2.22 | 1.89 1.77 1.73 | 85% → 32% | 32% → 13% | 20.7 → 15.8 | 20.9 → 8.7 | 27.9 → 15.5 | 156 → 279 | 6,160 → 1,409 |
| polars | 1.31 1.35 1.37 | 1.20 1.17 1.15 | 31% → 21% | 10% → 6% | 4.3 → 5.2 | 4.5 → 1.9 | 7.0 → 3.4 | 221 → 369 | 8,258 → 2,294 |
| dask | 1.73 1.70 1.65 | 1.22 1.27 1.13 | 47% → 19% | 10% → 5% | 4.8 → 5.1 | 4.6 → 1.8 | 7.9 → 3.0 | 176 → 242 | 5,243 → 2,687 |
| xgboost | 1.16 1.21 1.14 | 1.09 1.11 1.13 | 8% → 7% | 3% → 3% | 2.0 → 1.7 | 1.6 → 1.4 | 2.6 → 2.4 | 197 → 311 | 11,534 → 3,211 |
| h2 | 1.90 1.92 2.11 | 2.03 1.70 1.61 | 75% → 37% | 27% → 17% | 12.2 → 8.8 | 12.5 → 6.4 | 17.8 → 12.2 | 82 → 111 | 2,621 → 950 |
| memcached | 1.76 1.89 1.64 | 1.80 2.02 1.74 | 82% → 85% | 45% → 31% | 3.8 → 2.9 | 4.6 → 3.4 | 8.0 → 6.7 | 66 → 100 | 442 → 475 |
| **geometric mean, or sum** | 1.72 1.73 1.67 | **1.50 1.47 1.40** | 46% → 25% | 16% → 8% | 57.4 → 44.8 | 58.7 → 25.6 | 84.8 → 47.1 | 139 → 215 | 4,254 → 1,558 |

An earlier comparison, of 77a4a9b, had 1.61 1.59 1.65 → 1.45 1.41 1.44. Its `lucene` peaked at only 3.7 GiB. That has been enlarged since, and now allocates its way through the whole
heap every second or so while it searches, which makes it much harder for both builds. On the other six, the geometric mean of the medians went from 1.41 to 1.39, and aa5b859's from 1.59 to 1.63.
So the changes between the two comparisons gained little on this machine, except for `dask`.

**`memcached` was no faster, and its median wait was longer.** The cause was [less polling](polling.md#programs-with-many-threads), which was mended after that commit. Another such machine
then compared 06b5737, which also pages shared memory and restricts rings. Its host was short of cores during the first pair.

| | aa5b859 | 06b5737 | seconds under the limit: old | new | µs p50 | donors' CPU |
|---|---|---|---|---|---|---|
| duckdb | 1.92 2.03 2.02 | 1.77 1.70 1.49 | 45.8 37.7 39.9 | 34.6 29.5 29.6 | 143 → 188 | 20% → 9% |
| memcached | 1.40 1.71 1.75 | 1.28 1.79 1.79 | 43.2 44.7 44.3 | 44.8 46.7 52.2 | 65 → 68 | 43% → 57% |
| postgres | not run | 1.86 1.51 1.35 | | 49.4 40.8 42.7 | 295 | 11% |

So the wait is back to what it was, but `memcached` still takes about 5% longer than on aa5b859, with 7% more faults. Five engines had the same or less time under the limit with shared memory
and rings as without, in three runs each on the 8-core machines; `dask` took 8% longer, and `memcached`'s machine was too unsteady to tell.

## Confined to the job's cores

`make bench OPTIONS="engine --confine --seed 9013"` on 945d8b4. Single runs on 16 cores of a Xeon virtual machine, whose other 16 ran another benchmark on the same disk.

| | slowdown | CPU: pager | donors | GiB in | out | donors' disks | faults | µs p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|
| duckdb | 1.49 | 22% | 11% | 5.3 | 2.2 | 4.1 | 48,846 | 201 | 3,146 |
| lucene | 1.59 | 12% | 9% | 4.3 | 3.6 | 6.9 | 37,497 | 270 | 3,211 |
| polars | 1.06 | 15% | 11% | 4.6 | 1.7 | 3.2 | 10,685 | 287 | 2,359 |
| dask | 1.13 | 15% | 9% | 5.8 | 1.7 | 3.0 | 16,767 | 233 | 4,325 |
| xgboost | 1.13 | 5% | 6% | 1.6 | 1.2 | 2.2 | 3,262 | 254 | 7,733 |
| h2 | 1.24 | 20% | 17% | 7.3 | 5.5 | 10.5 | 138,211 | 160 | 3,211 |
| memcached | 1.68 | 67% | 37% | 3.5 | 3.6 | 7.0 | 420,324 | 88 | 639 |
| **geometric mean, or sum** | **1.31** | 17% | 12% | 32.3 | 19.5 | 36.9 | | | |

## The two that were kept aside

Before either had been looked at, three runs of each build in turn gave `faiss` 1.27, 1.30 and 1.59 against aa5b859's 2.27, 2.39 and 2.71, and `rocksdb` 1.23, 1.32 and 1.55 against 1.48, 1.33
and 1.19. Both have been used in tuning since. Their latest figures are [with the small programs](#the-small-programs).

## Slower links, twice the limit, and rivals

These had 8-core EPYC virtual machines, shared by job, pager and donors. **They were very noisy:** an engine's unconstrained time differed up to threefold on one
machine, so only large differences mean anything. The first three columns are of 0044762, the first two taken in turn. The others are single runs of 77a4a9b, with the smaller `lucene`.

| | no link modelled | 25 Gbit/s | twice the limit | beside the rivals | swap to disk | zram | zswap |
|---|---|---|---|---|---|---|---|
| duckdb | 1.52 1.48 1.48 | 1.26 1.64 1.56 | 3.11 3.50 | 1.42 | 1.83 | 1.25 | 1.05 |
| lucene | 1.84 1.74 2.00 | 1.72 1.67 1.31 | 4.00 4.07 | 1.45 | 1.49 | 1.45 | 1.68 |
| polars | 0.98 1.12 1.20 | 1.11 1.13 1.26 | 1.75 1.69 | 1.10 | 2.04 | 1.76 | 1.60 |
| dask | 1.14 1.19 1.12 | 1.32 1.40 1.42 | 1.92 1.67 | 1.63 | 1.92 | 1.06 | 1.15 |
| xgboost | 0.98 1.07 1.10 | 1.17 1.12 1.05 | 1.34 1.47 | 1.14 | 1.52 | 1.27 | 1.34 |
| h2 | 1.71 1.91 1.67 | 1.77 1.97 1.83 | 5.38 7.18 | 2.26 | 2.60 | 1.67 | OOM-killed |
| memcached | 2.06 1.77 1.65 | 1.45 1.76 1.83 | 4.67 6.25 | 2.82 | 2.78 | 2.48 | 1.23 |
| **geometric mean of the medians** | 1.41 | 1.47 | 2.96 | | | | |

DuckDB left to its own spilling had 1.17 here, and 1.64 on the Xeon.

Three changes were each tried at twice the limit. Seconds / GiB in, in single runs, with the smaller `lucene`:

| | aa5b859 | 945d8b4, with slabs leased ahead | and [the cost of making room](read-ahead.md#what-making-room-costs) | and a learned reach | or [compression](compressing-page-outs.md) while page-outs wait |
|---|---|---|---|---|---|
| duckdb | cut off at 150 | 72 / 31.4 | 56 / 29.6 | 59 / 28.2 | 61 / 30.1 |
| lucene | cut off at 150 | 117 / 55.0 | 116 / 51.5 | 126 / 50.5 | 119 / 53.1 |

In the middle column DuckDB's threads were blocked for 142 s, by 301,000 faults, and only 16 s of that was waiting for room. So it is the number of faults that costs.

## Bulk work

`make bench-bulk` on 945d8b4, on the Xeon, beside the confined engines. The figures of aa5b859 are from [another run](engine-benchmark.md#bulk-work).

| GiB/s | bare workers | Spillway | share | share on aa5b859 |
|---|---|---|---|---|
| fill with zeros, later discard | 7.0 | 5.6 | 80% | 49% |
| page in, and evict as much unchanged | 3.7 | 2.4 | 65% | 35% |
| page in, and page out as much | 2.0 | 0.61 | 31% | 27% |

An earlier run had 67%, 77% and 22 to 29%. With huge pages the kernel fills 43 GiB/s, and Spillway [still 5.5](huge-pages.md#huge-pages-for-first-touches-alone).
One thread gets 19,000 random faults a second, and eight get 4.2 times that.

| the pager's µs a page, and thousands of pages a second | 1 GiB | 8 GiB | 32 GiB |
|---|---|---|---|
| page in, and evict as much unchanged | 9.9, 669 | 10.2, 607 | 10.5, 667 |
| page in, and page out as much | 15.0, 313 | 17.8, 180 | 23.0, 123 |
| random faults, eight threads | 72, 69 | 87, 66 | 94, 64 |

**The donors' one shared disk is what makes dirty pages slow, and slower in a large container.** The same with the disks turned off (`--set park_limit=0`), on 2eec528 and 14 cores:

| | GiB/s | share of the bare workers' | the pager's µs a page: 1 GiB | 8 GiB | 32 GiB |
|---|---|---|---|---|---|
| fill with zeros, later discard | 5.6 | 73% | | | |
| page in, and evict as much unchanged | 2.9 | 84% | 9.4 | 9.0 | 9.2 |
| page in, and page out as much | 1.7 | 82% | 13.8 | 14.6 | 13.2 |
| random faults, eight threads | | | 70 | 69 | 82 |

That is a control, not the aim: the bare workers save nothing, but Spillway must.

## The small programs

Three runs of 501e645 and of aa5b859 in turn, on the noisy 8-core machines, with seed 5303 (`strings`: 51b998b, seed 7207). The last column is the ratio of the median times under the limit.

| at 20% over | slowdown | on aa5b859 | time, new over old |
|---|---|---|---|
| sort | 1.33 1.13 1.21 | 1.13 1.31 1.19 | 0.87 |
| pandas | 1.07 0.86 1.34 | 1.32 1.23 0.96 | 0.70 |
| sqlite | 1.22 1.25 1.52 | 1.20 1.11 1.22 | 1.02 |
| matmul | 1.82 2.20 2.42 | 2.02 2.11 2.50 | 1.09 |
| redis | 1.63 1.06 1.38 | 1.25 1.86 1.25 | 1.11 |
| **the gentle five** | **1.37** | 1.36 | |
| jvm | 2.90 2.96 2.76 | 3.31 2.99 3.07 | 0.94 |
| go | 1.75 1.54 1.58 | 1.62 1.66 1.78 | 1.15 |
| graph | 1.03 1.71 2.08 | 1.58 1.70 1.91 | 1.04 |
| hashjoin | 2.98 2.35 3.04 | 2.29 2.90 3.02 | 1.03 |
| columns | 1.25 1.50 0.94 | 1.70 1.65 1.36 | 1.01 |
| hotset | 2.93 3.40 3.42 | 2.97 3.32 2.80 | 1.05 |
| pipeline | 1.22 1.29 1.33 | 1.42 1.37 1.47 | 0.97 |
| **the hard seven** | **2.00** | 2.09 | |
| pool | 1.09 1.43 1.15 | 1.45 1.53 1.45 | 0.93 |
| bgsave | 1.36 1.36 1.26 | 1.17 1.21 1.20 | 1.07 |
| node | 3.53 4.00 3.47 | 3.75 6.13 3.19 | 1.23 |
| ledger | 2.09 2.18 2.50 | 2.62 3.03 3.07 | 0.85 |
| fft | 3.47 3.61 3.56 | 4.32 4.42 4.26 | 0.81 |
| backprop | 1.26 1.38 1.83 | 1.38 1.52 1.32 | 1.01 |
| merge | 1.19 1.54 1.22 | 1.21 1.18 1.22 | 0.99 |
| records | 2.50 2.86 2.85 | 2.66 3.43 2.90 | 1.05 |
| strings | 8.81 8.64 10.34 | 8.71 10.07 8.77 | 1.01 |
| **those nine** | **2.30** | 2.49 | |
| faiss | 1.35 1.45 1.46 | 2.14 2.06 2.04 | 0.74 |
| rocksdb | 1.47 1.47 1.51 | 1.50 1.45 1.84 | 0.97 |

- **`go` is slower,** here and in two earlier rounds (1.24 and 1.25). It pages in less, and takes about a fifth more faults. A dozen variants of the policy did not cure that.
- `node` and `redis` take no more than 5% more faults than before. With seed 7207 their ratios were 0.96 and 1.09.
- `pipeline` had been slower too, until [the lengths of runs](read-ahead.md#run-lengths) and [polling](polling.md#programs-with-many-threads) were mended.
- `hotset` takes about 350,000 faults in some runs and 750,000 in others, with either build and under eight variants of the policy. With seed 7207 the new build drew the second three
  times and the old one never, for a ratio of 1.48. We have not found what decides it.

## The aims

[The profile](first-burst.md#where-duckdbs-threads-wait-now) and [the bound](bound.md#the-engines-at-full-size) behind most rows say the same. With accessed bits, the engines would page in a third
as much. Without them, the pager finds cold pages by evicting warm ones, and each mistake holds a thread for 100 to 400 µs.

| aim | | what stands in the way | attacks measured |
|---|---|---|---|
| 1.15 at 20% over, and 1.35 at worst | **Missed:** 1.47, and 1.80 | As above. `polars`, `dask` and `xgboost` are within 1.35. `memcached`'s 450,000 lone faults would add 3.6 s to each of its four threads even at the floor of 32 µs. | [The data path](data-path.md), [read-ahead](read-ahead.md), [victims](victims.md), writing out ahead, [huge pages](huge-pages.md), [leasing ahead](first-burst.md), [compression](compressing-page-outs.md), [polling](polling.md). |
| Within 0.05 of that at 25 Gbit/s | **Missed,** within noise: 0.06 | Only `dask` was slower in every run. Its 5 GiB in need the link for 1.7 s, and come in bursts. | Fewer bytes: run lengths, the reach of scans, the cost of making room. |
| 1.8 at twice the limit | **Missed:** 2.96 | Even LRU leaves `memcached` two million lone misses. | [Three](#slower-links-twice-the-limit-and-rivals). |
| Beat DuckDB's own spilling, and all swap | **Missed** | It beat swap to disk on six engines; zram and zswap each beat it on at least three. The kernel has accessed bits and no round trip, and these pages [halve under LZ4](compressing-page-outs.md#how-well-they-do). | As for the slowdown. The rivals were not run again. |
| Pager's CPU 15%, donors' 10% | **Missed:** 25%. **Met:** 8%, before donors polled for longer | A page costs 9 to 14 µs, and a random fault 70. Copying pages in is a quarter of it, and waking threads a fifth. | The data path, huge pages, [mapping slack](first-touches.md#mappings-that-live-for-a-moment), filling further ahead, no pinned handlers (no gain). |
| 1.35 when confined | **Met:** 1.31 | Single runs of 945d8b4, with the smaller `lucene`, on another machine than the 1.47. | |
| p99 under 1 ms | **Missed** on five: 1.4 to 3.2 ms | On DuckDB page-ins wait for room only 0.04 s in all. One fault in 40 is on a page that read-ahead has under way, in a window that is 5 ms of work; we take those for the tail. | Faults first for room, taking over queued batches, short time slices, spinning for the turn to read. |
| Half the bytes paged in | **Missed:** 78% | The bound above. | [Read-ahead](read-ahead.md), [victims](victims.md#at-full-size), a smaller reserve. |
| A third of the bytes to donors' disks | **Missed:** 56% | Page-outs fell to 44%, and [both copies of each must be saved](slow-disks.md#engines-what-is-saved-is-what-is-stored). | Preferring clean victims, telling donors of freed pages, shorter spells of saving, compression (a third less, and removed). |
| Bulk rates within 20% | **Missed:** 67 to 80%, 65 to 84%, and 31% | The last is the shared disk's pace: 82% without it. Fills pay for `UFFDIO_COPY` of 32 pages at a time, so that faults can be read between. | The data path, huge pages for first touches, leasing ahead. |
| Five times one thread's faults | **Missed:** 2.8 to 4.3 | Faults are [read under one lock](data-path.md#what-a-read-of-the-userfaultfd-still-waits-for). Eight threads get 70,000 to 100,000 a second, against 49,000 before. | A mutex for each region, waking no second server, spinning for the turn to read. |
| A page's cost does not grow | **Met** by the pager, but for random faults (+17% at 32 GiB) | With the shared disk on, dirty pages cost half as much again at 32 GiB. | |
| Small programs: 1.15 and 1.6 | **Missed:** 1.37 and 2.00 | Under LRU and with a free mechanism, [`hotset` would still have 2.13](bound.md#figures). | As for the slowdown, and [sixty small changes](small-changes.md). |
| None over 10% slower | **Missed:** `go`; `node`, `redis` and `hotset` in some rounds | [See above](#the-small-programs). | |
| A smaller `src/pager` | **Missed:** 14,300 lines for 10,200 | It also gained stall reports, totals, local loans, a cap on its CPU and shared memory. | |

## What we would try next

- **Accessed bits,** as soon as the kernels that users run offer them to a pager. Nothing else that we measured comes near their factor of three.
- **A quiet machine with a disk for each donor.** All figures with page-outs in them are partly those of one shared disk.
- **Discards without events,** by leaving a marker in the page table of each evicted page. No read of the userfaultfd would then stop the copies for an allocator's `madvise`.
