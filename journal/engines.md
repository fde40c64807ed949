# Engines at the size of a real job, against each aim

[The benchmark](engine-benchmark.md) showed where commit aa5b859 stood. The pager's [data path](data-path.md), [read-ahead](read-ahead.md) and
[choice of victims](victims.md) were then rebuilt. This is the result. Every run has two copies, sealing, 10 µs and no local loan, is paired with
an unconstrained run just before it, and has its output checked. **It is faster and cheaper, and most aims are still missed.**

## Against aa5b859

The two builds in turn, three times, on a 32-core EPYC virtual machine (Linux 6.18) that ran nothing else. Slowdowns are of each run; the rest are medians, old → new.
`make bench OPTIONS="engine --repeats 3 --seed 4111 --against aa5b859"` repeats it.

| at 20% over | aa5b859 | 77a4a9b | CPU: pager | donors | GiB in | out | donors' disks | µs p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|
| duckdb | 1.95 2.03 1.99 | 1.51 1.51 2.17 | 69% → 25% | 20% → 6% | 9.2 → 5.4 | 9.5 → 2.2 | 12.7 → 3.8 | 139 → 229 | 6,685 → 1,737 |
| lucene | 1.64 1.53 1.85 | 1.49 1.47 1.18 | 37% → 11% | 15% → 5% | 9.0 → 4.4 | 9.4 → 3.2 | 10.9 → 5.5 | 147 → 262 | 4,588 → 1,409 |
| polars | 1.40 1.30 1.31 | 1.22 1.12 1.20 | 27% → 21% | 9% → 5% | 4.2 → 4.7 | 4.3 → 1.7 | 6.5 → 3.1 | 229 → 385 | 8,913 → 2,621 |
| dask | 1.65 1.65 1.87 | 1.55 1.38 1.37 | 48% → 34% | 11% → 5% | 4.9 → 4.5 | 4.8 → 1.4 | 8.4 → 2.7 | 193 → 250 | 4,981 → 2,621 |
| xgboost | 1.23 1.17 1.23 | 1.14 1.16 1.13 | 8% → 7% | 3% → 3% | 1.9 → 1.6 | 1.5 → 1.3 | 2.4 → 2.6 | 209 → 311 | 12,321 → 4,325 |
| h2 | 1.89 2.04 1.92 | 1.78 1.52 1.48 | 73% → 37% | 27% → 17% | 12.0 → 9.7 | 12.3 → 7.0 | 17.9 → 13.1 | 84 → 164 | 2,818 → 1,081 |
| memcached | 1.63 1.62 1.60 | 1.53 1.79 1.79 | 78% → 85% | 42% → 31% | 3.7 → 3.4 | 4.5 → 3.5 | 7.6 → 6.9 | 65 → 113 | 434 → 500 |
| **geometric mean, or sum** | 1.61 1.59 1.65 | **1.45 1.41 1.44** | 40% → 24% | 14% → 7% | 44.9 → 33.6 | 46.3 → 20.4 | 66.5 → 37.6 | 140 → 229 | 4,131 → 1,690 |

During the new build's third run the machine was short of its host's cores, which probably explains both its 2.17 and its 1.18. Since 77a4a9b, `dask`'s
[temporaries are left to the kernel](first-touches.md#mappings-that-live-for-a-moment), and [scans look less far](read-ahead.md#how-far-a-scan-looks).

**`memcached` got slower,** with as many faults: its median wait rose from 65 to 113 µs. We blamed [less polling](polling.md#programs-with-many-threads). That
explains the wait, but only about 2% of the time, so the rest is **not explained.**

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

Three runs of each build in turn, before either engine had been looked at. `faiss` had an 8-core EPYC shared with its donors, and `rocksdb` the Xeon's other 16 cores.

| | slowdown | on aa5b859 | pager's CPU | on aa5b859 | GiB in | on aa5b859 |
|---|---|---|---|---|---|---|
| faiss | 1.27, 1.30, 1.59 | 2.27, 2.39, 2.71 | 27% | 73% | 15.4 | 21.7 |
| rocksdb | 1.23, 1.32, 1.55 | 1.48, 1.33, 1.19 | 26% | 38% | 3.1 | 3.6 |

`rocksdb` is no faster: it moves less, and faults 30% more often. It spent only 35% of this seed's run above the limit.

## Slower links, twice the limit, and rivals

These had 8-core EPYC virtual machines, shared by job, pager and donors. **They were very noisy:** an engine's unconstrained time differed up to threefold on one
machine, so only large differences mean anything. The first two columns, taken in turn, are from a build between ec9ec75 and 71eb181. The others are single runs of 77a4a9b,
except `h2` at twice the limit, which is the later build's.

| | no link modelled | 25 Gbit/s | twice the limit | beside the rivals | swap to disk | zram | zswap |
|---|---|---|---|---|---|---|---|
| duckdb | 1.56, 1.69 | 1.64, 1.69 | 2.75 | 1.42 | 1.83 | 1.25 | 1.05 |
| lucene | 1.46, 1.49 | 1.47, 1.51 | 3.06 | 1.45 | 1.49 | 1.45 | 1.68 |
| polars | 1.02, 1.06 | 1.11, 1.17 | 1.49 | 1.10 | 2.04 | 1.76 | 1.60 |
| dask | 1.34, 1.29 | 1.45, 1.28 | 2.06 | 1.63 | 1.92 | 1.06 | 1.15 |
| xgboost | 1.13, 1.02 | 1.01, 1.31 | 1.14 | 1.14 | 1.52 | 1.27 | 1.34 |
| h2 | 1.95, 1.82 | 1.94, 2.85 | 6.27, 6.78 | 2.26 | 2.60 | 1.67 | OOM-killed |
| memcached | 1.49, 2.02 | 1.73, 2.00 | 6.44 | 2.82 | 2.78 | 2.48 | 1.23 |
| **geometric mean** | 1.42 | 1.53 | 2.8 | | | | |

At twice the limit `h2` had 10.71 and 9.16 on aa5b859, and on 77a4a9b it was once cut off at 10. DuckDB left to its own spilling had 1.17 here, and 1.64 on the Xeon.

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

## The small programs

Three runs of each build in turn, on the noisy 8-core machines, with seed 6173. The last column is the ratio of the median times under the limit.

| at 20% over | slowdown | on aa5b859 | time, new over old |
|---|---|---|---|
| sort | 1.30 0.96 1.08 | 1.14 1.17 1.16 | 0.99 |
| pandas | 1.01 1.17 1.03 | 1.08 1.10 1.16 | 1.01 |
| sqlite | 0.64 1.18 1.26 | 1.12 1.18 1.21 | 0.97 |
| matmul | 1.92 1.94 2.16 | 1.91 2.05 2.36 | 1.04 |
| redis | 1.26 1.01 1.60 | 1.82 1.57 1.46 | 0.78 |
| **the gentle five** | **1.26** | 1.37 | |
| jvm | 3.14 3.01 3.54 | 3.24 2.97 3.17 | 1.06 |
| go | 1.90 1.89 1.84 | 1.51 1.59 1.51 | 1.24 |
| graph | 1.66 1.46 1.41 | 1.24 1.32 1.49 | 1.08 |
| hashjoin | 2.29 2.35 2.55 | 2.34 2.34 2.76 | 1.00 |
| columns | 1.17 1.34 1.33 | 1.75 1.89 1.69 | 0.92 |
| hotset | 3.48 5.72 5.09 | 3.11 5.14 3.08 | 1.62 |
| pipeline | 1.39 1.54 1.64 | 1.63 1.45 1.30 | 1.13 |
| **the hard seven** | **2.15** | 1.97 | |
| pool | 1.29 1.29 1.35 | 1.44 1.50 1.51 | 0.89 |
| bgsave | 1.58 1.57 1.50 | 1.14 1.29 1.52 | 1.18 |
| node | 4.30 4.12 4.84 | 4.56 4.73 4.65 | 0.96 |
| ledger | 2.26 2.43 2.59 | 3.06 2.62 2.77 | 0.82 |
| fft | 3.72 3.33 4.27 | 3.86 4.83 5.05 | 0.81 |
| backprop | 1.15 1.14 1.17 | 1.19 1.10 1.12 | 0.98 |
| merge | 1.20 1.26 1.96 | 1.20 1.15 1.22 | 1.05 |
| records | 2.43 1.68 3.77 | 3.15 2.25 1.91 | 1.05 |
| strings | 8.03 9.47 10.01 | 11.63 10.85 12.04 | 0.92 |
| **those nine** | **2.40** | 2.53 | |

Those that got slower fault more: `go` 130,000 to 144,000 times for 69,000 to 87,000, and `bgsave` 23,000 to 31,000 for 11,000 to 16,000. `pipeline` pages in a fifth more.
`hotset` takes about 400,000 faults in some runs and 750,000 in others, with either build, and the new one drew the second twice.

## The aims

| aim | | what stands in the way, and what was tried |
|---|---|---|
| 1.15 at 20% over, and 1.35 at worst | **Missed:** 1.44, and 1.79 | The engines page in about five times their overrun. Tried: [the data path](data-path.md), [six versions of read-ahead](read-ahead.md), [four of the choice of victims](victims.md), writing out ahead, thread priorities, [huge pages](huge-pages.md). `memcached` misses at random, so only a quicker fault helps it. |
| Within 0.05 of that at 25 Gbit/s | **Not shown:** 1.53 for 1.42 | Within the noise of those machines. Without one run of `h2` it is 1.46. |
| 1.8 at twice the limit | **Missed:** 2.8 | `h2` pages in 72 GiB, and `memcached` takes 2.4 million faults. Nothing was tried for this alone. |
| Beat DuckDB's own spilling, and all swap | **Missed** | It beat swap to disk on six engines. zram and zswap each beat it on at least three. |
| Pager's CPU 15%, donors' 10% | **Missed:** 24%. **Met:** 7% | The confined runs had 17% and 12%. A page costs 10 µs, and a random fault 70 or more: [see the profile](data-path.md#what-limits-it-now). |
| 1.35 when confined | **Met:** 1.31 | Single runs, on another machine than the 1.44. |
| p99 under 1 ms | **Missed** on six: 1.1 to 4.3 ms | Tried: faults first for room, taking over queued batches, short time slices. |
| Half the bytes paged in | **Missed:** 75% | As for the slowdown. |
| A third of the bytes to donors' disks | **Missed:** 57% | Page-outs fell to 44%, but [nearly both copies of each are still saved](slow-disks.md). |
| Bulk rates within 20% | **Missed:** 67 to 80%, 65 to 77%, and 31% | The last is the shared disk's pace. |
| Five times one thread's faults | **Missed:** 4.2 | Faults are still [read under one lock](data-path.md#what-a-read-of-the-userfaultfd-still-waits-for). |
| A page's cost does not grow | **Met** for clean pages only | Dirty pages cost half as much again at 32 GiB, and random faults 30% more. We have not found out why. |
| Small programs: 1.15 and 1.6 | **Missed:** 1.26 and 2.15 | |
| None over 10% slower | **Missed** on four | `hotset`, `go`, `bgsave` and `pipeline`. Six variants of the policy did not cure `go`. |
| A smaller `src/pager` | **Missed:** 12,250 lines for 10,200 | It also gained stall reports, totals and local loans. |

## What we would try next

- **Victims.** [In replays](bound.md), DuckDB's choice of victims costs more than its wasted read-ahead, and random eviction would page in less.
- **A learned reach for scans.** The shortest [saves a fifth to a half](read-ahead.md#how-far-a-scan-looks) of the bytes on three engines.
- **Clean victims that need not be moved first,** or more than one helper for a process. Every eviction passes through that one thread.
- **A quiet machine with a disk for each donor.** All figures with page-outs in them are partly those of one shared disk.
