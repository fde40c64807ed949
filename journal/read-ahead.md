# Fetching only what will be used

DuckDB at 20% over paged in 11 GiB for an overrun of 1.1. Streams grew to 512 pages after four faults and reached over 128 MiB of resident
memory, while a columnar scan uses some blocks of 64 pages and not their neighbours. Regions were fetched whole whenever memory was free.
Each page fetched in vain is one that could have stayed out for good, so the waste came round again with every burst of allocation.

Nothing shows whether a fetched page is used. Both mechanisms below get at that by leaving a page out and seeing whether it faults.

Figures are GiB paged in / thousands of faults, at 20% over, on 8-core EPYC virtual machines. Their wall times wandered by half, so we tuned on counts. Those
of the JVMs vary by a third between runs. `make bench OPTIONS="duckdb lucene h2 matmul --against COMMIT"` repeats a row.

| | `duckdb` | `lucene` | `h2` | `matmul` |
|---|---|---|---|---|
| 1. aa5b859: streams, spans, blocks and whole regions | 9.4 / 80, 8.1 / 69 | 5.8 / 59, 6.5 / 64 | 9.8 / 306, 12.6 / 353 | 13.4 / 21 |
| 2. Learned run lengths for streams and spans (3d6e3a9) | 4.8 / 58, 4.9 / 58 | 3.5 / 35, 3.7 / 37 | 11.9 / 328, 12.9 / 344 | |
| 3. Probes for blocks and regions, valued as if each page would cost a fault | 10.2 / 26 | 6.2 / 30 | 18.8 / 221 | 14.9 / 36 |
| 4. Valued against the next smaller size | 4.5 / 41 | 5.0 / 42 | 16.9 / 313 | |
| 5. By faults for each missing page, over 150 ms | 4.6 / 43 | 4.3 / 33 | 11.4 / 209 | 16.0 / 79 |
| 6. Threads take over each other's runs (028c21e) | 5.3 / 42 | 6.3 / 42, 3.9 / 27 | 10.9 / 166 | 15.4 / 28 |
| 7. Probes only beyond the run's own fetch; runs expire (**chosen**) | 4.2 / 36, 4.7 / 42 | 3.7 / 31 | | 16.2 / 33 |
| Row 6 without probes or whole regions | 5.7 / 53 | | 12.1 / 321 | |

Rows 3 to 7 also have [the new choice of victims](victims.md).

## Run lengths

A fault on the first page after a fetch says that the run went through all of it. So each thread keeps the chance that a run outlasts 1, 2, 4 ... 512 pages,
and at each fault picks the length with the least expected cost, a fault counting as ten pages. One choice in eight is shorter, or a thread that has stopped scanning would
never find out. This one learner replaced both streams and spans.

With a fault counted as 5 pages DuckDB was no better, and as 24 it paged in 5.7 GiB with 47,000 faults. The ten becomes one for each 40 µs of a slower round trip. At
one for each 12 µs, a merely busy host could raise it, and we suspect that of the 5.9 GiB that `memcached` paged in on one, against 3.6 on another.

**Powers of two were the wrong lengths.** A buffer of 64 KiB from `malloc` lies on 17 pages, so `pipeline` was given 32 for each. The lengths are now 1, 2, 3, 5, 9, 17, 33, 64 and
so on. In single runs that took `pipeline` from 3.2 GiB in to 1.9, and `duckdb`, `lucene`, `polars` and `h2` down by 6 to 14%; `ledger` and `faiss` rose by about 15%, and eight others did not change.
Lengths between those, or 65 and 129, were no better.

## Probes

We had assumed that engines read their blocks in order. DuckDB reads a block's first page, then its last, and then works inwards from both ends; a JVM's threads fill
neighbouring buffers in turn. Runs saw 20 pages for each fault in that. So a page near a fault is now and then barred from read-ahead for 100 ms, and the share of those that
fault decides whether to fetch 16 pages, 64 or the region.

3. **Our first valuation was wrong.** Half of a region being used sounds like a lot, but fetching it whole saves only the seven faults that blocks of 64 would cost. It must be
   86% used to pay.
5. Counting a region's faults without regard to how many of its pages were missing could not tell a hot region from a lukewarm one in `hotset`.
6. **Keeping runs for each thread** took away a lock, and made `matmul`, whose four threads share one scan, fault four times as often. A run is now also left in the
   region where it is expected next.
7. Probes among the pages that the run would have fetched anyway took the credit for them, and kept the run's learner from ever trying less. And with runs on offer to everybody,
   random faults hit their frontiers by chance, for ever: `strings` paged in 19 GiB instead of 11. A run now ends after as many faults as give chance a tenth.

Use that is too slow for a probe is covered by the rule of renting or buying: a region is fetched whole once its faults have cost as much. `bgsave` needs that, and still takes
twice the faults that it did (25,000 against 12,000).

## How far a scan looks

[Replays](bound.md) blamed most of `polars`'s waste on windows that cross resident memory to find missing pages. Seconds / GiB in / thousands of faults, as means of
one to three runs in turn:

| a full window looks over | 128 MiB | 16 MiB (**chosen**) | 2 MiB |
|---|---|---|---|
| `duckdb` | 39.0 / 4.8 / 42 | 33.3 / 4.8 / 43 | 34.5 / 4.7 / 44 |
| `lucene` | 64.8 / 6.3 / 50 | 57.8 / 3.9 / 32 | 56.3 / 2.9 / 26 |
| `polars` | 26.6 / 4.1 / 10 | 26.6 / 3.8 / 10 | 26.2 / 3.3 / 9 |
| `dask` | 44.5 / 6.3 / 18 | 47.5 / 5.4 / 15 | 44.4 / 4.6 / 15 |
| `xgboost` | 32.6 / 1.6 / 3 | 33.8 / 1.7 / 3 | 32.7 / 1.4 / 3 |
| `h2` (single runs) | 108.8 / 7.0 / 147 | 120.1 / 8.0 / 183 | 94.3 / 6.4 / 102 |
| `faiss` | 56.1 / 14.7 / 43 | 54.1 / 13.5 / 43 | 57.0 / 17.8 / 53 |
| `matmul` | 10.1 / 15.9 / 33 | 10.3 / 16.0 / 34 | 11.2 / 15.9 / 49 |
| `graph` | 31.0 / 3.7 / 9 | 32.9 / 3.6 / 10 | 35.5 / 3.7 / 12 |
| `go` | 15.1 / 2.9 / 111 | 12.7 / 2.8 / 98 | 14.2 / 3.2 / 129 |

The shortest moves least on most engines, but costs programs that stream through memory half as many faults again, or pages. The middle one saves bytes without that.
No gain in time is proved. `faiss` had been kept aside until this table, and [its figures](engines.md) are from before it.

A learned reach did not get both. With the short one whenever fewer than 90%, or 97%, of a thread's recent windows had been followed by another, no engine's bytes changed
by more than they differ between runs.

## What making room costs

A page that is read ahead pushes another out, and that one may fault. On `memcached` 0.36 faults follow each eviction, so a page costs over four times what the learners
took it for. The fault's price in pages is now divided by that. GiB in / thousands of faults, as means of two to four runs in turn:

| | `memcached` | `h2` | `jvm` | `go` | `duckdb` | `matmul` |
|---|---|---|---|---|---|---|
| Without | 3.6 / 430 | 11.1 / 209 | 7.7 / 306 | 3.2 / 118 | 5.1 / 47 | 21.5 / 47 |
| With (**chosen**, 17286dd) | 2.9 / 448 | 9.8 / 209 | 6.7 / 333 | 2.8 / 120 | 5.0 / 46 | 21.5 / 48 |

We expected fewer faults too, and did not get them. It saves a tenth to a fifth of the bytes where access is random, in no more time. Counting the effect threefold gave `h2` more faults.

Two more were tried. Read-ahead that skips the pages which stayed out from one eviction to the next changed no replay by more than 3%. Counting a first touch as 128 pages rather than 32
took DuckDB from 34,000 of those faults to 21,000, for a few percent more zeros, and was kept.

## What stayed, and what went

| | |
|---|---|
| Strides | Kept: [`fft` does not finish without them](replacement.md). |
| Pointer walks | Kept: [35 to 40% on two programs](pointer-walks.md). |
| Streams, spans, and the margins and guard for blocks and whole regions | Replaced. They are in aa5b859. |
| A wider tolerance at the frontier of a long run | Tried for `matmul`, on a wrong guess at its trouble. No gain there, and `jvm` paged in less without it. |

So there are still four predictors. `matmul`, `graph`, `pipeline` and `node` page in 15 to 30% more than before; the engines and `ledger`, `fft` and `records` less.
