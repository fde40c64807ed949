# Reading ahead, loops and early aging under the swap engine

**Problem.** Sampling the jobs' threads showed that nine tenths of their sleep was waiting for reads, at 300 to 450 µs a major fault. The kernel's own
read-ahead, of eight pages at most, had 99% hits on Polars and H2, so nearly all of it was in runs. Loops were cut off at six times their own time.

**The bound.** A major fault costs one trip through the device, 250 µs under a real job. A page that has come in time costs the job a minor fault, which the
profiles put at 2 to 3 µs. So a scan that takes one fault in eight pages can get about ten times cheaper, and a lone random miss not at all.

All figures are slowdowns of **single runs**, 20% over, engines at 15 to 25% of their size, on a quiet 32-core EPYC virtual machine with Linux 6.18, cgroup v1 and loop
devices. Runs of one setting differ by 0.1 to 0.2. The limited runs had 64 KiB huge pages and the references did not, and they include about 0.3 s for turning swap on.
So compare within a row; [the manual](../docs/speed.md) has the product's figures. These programs were tuned on.

## Each change by itself

| | no read-ahead | read-ahead | and early aging | thousands of major faults | MiB in |
|---|---|---|---|---|---|
| Polars | 1.46 | 1.40 | 1.32 | 37, 5, 4 | 904, 1,373, 1,526 |
| DuckDB | 1.34 | 1.28, 1.19 | 1.20 | 14, 5, 2 | 252, 371, 117 |
| XGBoost | 1.92 | 1.32 | 1.25 | 29, 3, 4 | 148, 301, 306 |
| Dask | 1.74 | 1.47 | 1.34 | 43, 29, 13 | 399, 787, 616 |
| memcached | 1.88, in another sitting | 1.80 | 1.75 | 59, 60, 57 | 380, 392, 384 |

| | read-ahead alone | and paging out behind scans | also behind sparse ones | the pager |
|---|---|---|---|---|
| `graph`, 40% | 5.65, 4.6 GiB in | 3.31, 1.5 GiB | | 2.27 |
| `graph`, 30% | | 2.93 | 3.20 | 1.95 |
| `matmul`, 25% | | 6.20, 4.6 GiB | 4.94, 3.9 GiB | 2.94 |

## Why this design

- **Sampled minor faults** tell how far a scan has come, and whether a fetched page was used. The pager could see neither, and needed markers and probes, each of which costs a wait.
- **Scored rules over blocks** replace the pager's three detectors, of runs, strides and dense areas. They follow no thread, so a scan that threads share, or a heap that is
  filled downwards by regions and upwards within each, is no special case.
- **Counters for each processor, not each container.** Those of a cgroup need version 2, and those of a thread cannot be both inherited and mapped unless there is one for each processor too.
- **Early aging.** When a cgroup first fills, the kernel scans all of it at once, finds every page used, and then evicts in the order of allocation. In runs on
  a crowded machine, DuckDB paged in 514 and 630 MiB without aging; with it at 45% of the limit 209, at 60% 75 and 86, and at 85% 522. The share was chosen on that alone.

## What failed

- **One threshold for all sizes.** A large block is credited with pages that smaller ones would have fetched anyway. Unused pages then held a tenth of the limit, and page-ins doubled.
  Now a block may waste 512 KiB whatever its size.
- **Learning by fetching.** A job turns its swap over only a few times, so trying 72 rules wasted a quarter of all page-ins, and a rule that had failed at the start missed XGBoost's one long scan.
  Now a rule that is not trusted predicts without fetching, which is free.
- **Counting a sparse scan's unused pages against its stake.** XGBoost's scan uses two pages in five, and was missed in three runs of seven. The table is from before that was mended.
- **`MADV_COLD` behind scans,** in place of `MADV_PAGEOUT`: loops paged in no less. The pages go to the young end of the inactive list.
- **Always sampling evictions.** Polars had 1.09 and 1.13 without it, and 1.25 and 1.40 with it. Perhaps that is because `MADV_PAGEOUT` holds the lock on the mappings while it writes. Sampling now starts late.
- **Trusting the kernel to hold the limit.** On cgroup v2 it throttles only the container's own threads, so fetching took a container of 16 MiB to 24. A fetcher now makes room first, or gives up.
- Eight reclaimers or fetchers, a headroom of 1/40 and `vm.page-cluster = 0` showed no gain.

## Without huge pages

They became [a setting that is off](larger-folios.md). These runs have none, have all the changes above, and leave out turning swap on.

| | Polars | DuckDB | XGBoost | H2 | memcached | `matmul` | `graph` |
|---|---|---|---|---|---|---|---|
| four areas, the default | 1.54, 1.41 | 1.09, 1.27 | 1.52, 1.43 | 2.28, 1.98 | 2.04 | 5.19 | 4.00 |
| two | 1.34, 1.37 | 1.13, 1.28 | 1.39, 1.25 | 2.66, 2.47 | 1.90 | 5.07 | 4.28 |
| one | 1.39, 1.38 | 1.48, 1.20 | 1.36, 1.24 | 3.05, 3.08 | 1.89 | 5.72 | 4.16 |
| `disk_copy` | 1.35 | 1.24 | 1.37 | 2.20 | 2.11 | | |

Server and agent then take two or three times the processor time under Polars and H2. The kernel shoots down the TLB for each dirty folio, and that interrupts the job too.
So a throwaway joined a job's fully resident 2 MiB regions with `MADV_COLLAPSE`, which changes no host setting and adds no memory:

| | Polars | DuckDB | XGBoost | H2 | memcached | `matmul` | `graph` |
|---|---|---|---|---|---|---|---|
| without | 1.86 | 1.32 | 1.37 | 1.46 | 2.12 | | 2.92 |
| while it grows, until the first page-out | **1.14** | 1.43 | 1.25 | **1.27** | **4.76** | | |
| from then on, and again after page-ins | 1.17 | 1.39 | 1.29 | 1.47 | | 5.53 | 3.35 |

The machine's processors waited 28 s for their host during Polars's runs. Server and agent fell from 37 s to 13 there, and from 23 to 3 under H2. But one hot page keeps 2 MiB
resident, which ruins memcached. **It was not built:** it needs a way to tell beforehand which memory is used densely.

## Against the last release

[The manual's table](../docs/speed.md#the-swap-engine) is of 42bb7f7 and bca17be, with seed 660913. In the first pair the machine's processors waited 132 and 262 s for their host.
The JVMs' peaks vary, and with them how far over they really are: Lucene paged in 1, 179 and 21 MiB, and H2 2,044, 486 and 1,497.

## What is left

- **Read-ahead still raises page-ins** by half or more. A fetched page that goes unused is not mapped, so no advice can drop it.
- **`matmul` is bound by requests,** not bytes. Its passes use every other page, so what is in swap has holes, and a read is three pages on average. The slots are in order.
- **`graph` spends most of its loss in its own code,** probably because its 2 MiB pages come back as small ones.
- **Lone misses** (memcached, `hashjoin`) need a shorter trip.
