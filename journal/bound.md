# How few page-ins would do?

A slow run may be the fault of the policy, of the mechanism, or of nobody. To tell which, we replay
what each program touches against Belady's optimum, which evicts the page that is needed last.

    make bench-bound OPTIONS="sort go"     # up to a quarter of an hour for a program

## A trace without accessed bits

The pager sees only faults. So each program runs once in a fifth of its peak with `--demand-only`,
which turns off every kind of read-ahead, and `--trace`. That records every use of a page, except
while the page is in that small memory. We did not try binary instrumentation, which would see the
rest, but not what the kernel touches on a program's behalf.

- **bound** is the optimum on the uses that were seen, with the whole limit. Leaving uses out can
  only help, so no policy can do better on this trace.
- **optimal** also keeps whatever the traced run had in memory, so it could really be carried out.
  It has 40 MiB less, for the pager's reserve, as do the next two.
- **LRU** stands for what accessed bits would give. CLOCK approximates it, and was not replayed.
- **random** evicts any page that the traced run did not have in memory. Knowing that much flatters
  it where a few pages are very hot, as in `redis`.

A page-in is **alone** if none of the 64 before it was within four pages. The **ideal** slowdown
charges each of those one bare round trip, shared perfectly among the threads that fault. The rest
come in the background at a raw stream's rate, and faulting, evicting and sealing are free.

## Figures

Thousands of pages in / of those that were alone; for the pager, / of faults. The policy is that of
commit f5a8769, which is row 7 of [replacement.md](replacement.md). Single runs at full size, two at a
time on 8-core virtual machines, where raw TCP took 18.9 µs, with the delay, and streamed 8.2 GB/s.

| 20% over | bound | optimal | LRU | random | pager | ideal, optimal | ideal, LRU |
|---|---|---|---|---|---|---|---|
| sort | 8 | 23 / 0 | 78 / 0 | 156 / 115 | 142 / 4 | 1.00 | 1.00 |
| pandas | 0 | 0 / 0 | 149 / 7 | 111 / 48 | 98 / 1 | 1.00 | 1.01 |
| sqlite | 53 | 77 / 0 | 466 / 18 | 373 / 182 | 506 / 91 | 1.00 | 1.02 |
| matmul | 1,093 | 1,599 / 107 | 4,972 / 156 | 4,037 / 1,143 | 3,727 / 14 | 1.06 | 1.08 |
| redis | 0 | 0 / 0 | 25 / 23 | 26 / 25 | 104 / 32 | 1.00 | 1.02 |
| jvm | 29 | 69 / 22 | 261 / 97 | 480 / 335 | 3,866 / 270 | 1.00 | 1.02 |
| go | 1 | 18 / 12 | 121 / 84 | 203 / 171 | 1,171 / 74 | 1.01 | 1.04 |
| graph | 469 | 676 / 4 | 3,089 / 30 | 1,384 / 202 | 841 / 4 | 1.01 | 1.04 |
| hashjoin | 54 | 84 / 52 | 281 / 166 | 255 / 184 | 380 / 162 | 1.15 | 1.48 |
| columns | 325 | 553 / 4 | 1,783 / 10 | 1,629 / 385 | 1,914 / 8 | 1.00 | 1.00 |
| hotset | 121 | 178 / 168 | 672 / 626 | 727 / 691 | 1,498 / 611 | 1.30 | 2.13 |
| pipeline | 87 | 156 / 9 | 724 / 35 | 549 / 141 | 899 / 32 | 1.01 | 1.04 |
| geometric mean | | | | | | 1.04 | 1.12 |

| Twice the limit | bound | optimal | LRU | random | pager | ideal, optimal | ideal, LRU |
|---|---|---|---|---|---|---|---|
| sort | 203 | 465 / 281 | 1,577 / 1,341 | 2,058 / 1,821 | 3,258 / 730 | 1.28 | 2.32 |
| pandas | 15 | 118 / 2 | 438 / 11 | 590 / 62 | 533 / 4 | 1.00 | 1.01 |
| sqlite | 594 | 754 / 232 | 1,747 / 535 | 1,636 / 590 | 2,418 / 588 | 1.20 | 1.47 |
| matmul | 4,910 | 5,967 / 120 | 10,725 / 39 | 10,290 / 401 | 9,348 / 37 | 1.06 | 1.02 |
| redis | 0 | 0 / 0 | 67 / 65 | 72 / 70 | 468 / 110 | 1.00 | 1.05 |
| jvm | 756 | 1,010 / 375 | 2,398 / 1,065 | 2,568 / 1,367 | 17,001 / 1,544 | 1.08 | 1.24 |
| go | 499 | 707 / 349 | 1,910 / 726 | 1,732 / 868 | 6,561 / 647 | 1.19 | 1.39 |
| graph | 1,614 | 1,978 / 13 | 3,315 / 82 | 3,104 / 129 | 2,464 / 21 | 1.02 | 1.11 |
| hashjoin | 247 | 315 / 187 | 652 / 383 | 650 / 403 | 981 / 403 | 1.54 | 2.10 |
| columns | 1,765 | 2,322 / 11 | 4,736 / 25 | 4,500 / 166 | 4,479 / 13 | 1.00 | 1.01 |
| hotset | 737 | 992 / 916 | 2,181 / 1,919 | 2,403 / 2,141 | 6,014 / 2,187 | 2.65 | 4.45 |
| pipeline | 524 | 659 / 32 | 1,420 / 66 | 1,412 / 117 | 2,578 / 90 | 1.04 | 1.08 |
| geometric mean | | | | | | 1.20 | 1.43 |

## What they say

- **Physics.** Where access is random, the optimum wins by knowing the dice, and LRU is the fair
  yardstick. By that, `hashjoin` and `hotset` miss the aim of 1.25 with a free mechanism, and `hotset`
  the worst case of 2 as well.
- **Mechanism.** On `columns` and `graph` the pager is about as good as LRU, or better, and nearly all
  comes in runs. What is left is the processor time for each page.
- **Policy.** We had blamed the lack of accessed bits. At 20% over they would halve the misses of `jvm`
  and `go`, against chance; at twice the limit they save at most about a quarter, on any program. The
  pager loses far more by fetching too much: at twice the limit, seven times LRU's pages on `jvm`, and
  three times on `go` and `hotset`. A warm region that is fetched whole pushes out another, which is
  fetched whole in its turn. In `jvm`, `go` and `sort`, half of all page-ins followed a sweep that was
  half undone within 200 ms.
- **`matmul` was not near its bound,** though we had thought so. It moved 2.3 times the optimum. It makes
  about five passes for each iteration, not two, and most skip some pages.
- **The reserve** adds 30% to LRU's misses on `hashjoin`, `hotset` and `columns` at 20% over. It triples
  `sort`'s at twice the limit, whose last merge reads 417 MiB at random under a limit of 420.

## Held-out programs

Five programs that the policy had never been tuned on, with the same policy. Slowdowns of single runs;
`node` and `ledger` ran on two machines. A run was stopped after 90 s, or twelve times its own time.

| | 20% over | swap to zram | twice the limit | swap to zram |
|---|---|---|---|---|
| backprop | 1.36 | 1.98 | 1.67 | 4.19 |
| merge | 1.29 | 2.27 | 1.61 | 3.46 |
| ledger | 1.74, 2.73 | OOM-killed | 4.53, 7.46 | 9.56, 18.9 |
| node | 5.23, 4.29 | OOM-killed | over 12 | 8.87, 6.77 |
| fft | over 16 | OOM-killed | over 16 | OOM-killed |

- **`fft`** is the loop above at its worst. Going down columns keeps a few pages of every region hot.
  They are swept with the cold ones, fault at once, and get the region fetched whole. At 20% over, that
  moved 21 million pages in 90 s without finishing. With `--demand-only` it finished in 55 s, with 1.6 million.
- **`node`** puts each 256 KiB chunk of its heap at a random address, so 900 MiB take 3,400 regions. A
  sweep frees 46 pages instead of 500, and no scan runs on for more than 64.

## The pager's own policy

A real run cannot tell whether a page that it read ahead was used, but a demand-only trace can. So the
replay also runs `src/pager/policy` itself, with a model of the page map and the evictor
(`bench/tools/pager_model.cc`). A page is **wasted** if it was read ahead, and then evicted or freed
with no use in between. Its use is **unseen** if the traced run had it in memory when it was read ahead.
The true waste is thus between the first share and the sum of the two.

    bench/engines/install
    make bench-bound OPTIONS="duckdb polars xgboost --percent 15"
    make bench-bound OPTIONS="memcached --percent 10"

Thousands, replayed / in a real run at the same limit, for the policy of commit 1bf2df7. The shares are of
the pages read ahead. The peaks were 0.6 to 1.2 GiB. Single runs, on 16 cores that were several times
oversubscribed, so no times are given. The policy replays DuckDB's 5 million records in under a second.

| | over | faults | pages in | evicted | wasted | unseen | LRU's pages in |
|---|---|---|---|---|---|---|---|
| duckdb | 1.2 | 10.3 / 14.1 | 276 / 369 | 318 / 432 | 24% | 3% | 2 |
| | 2 | 65.2 / 65.0 | 1,564 / 1,764 | 1,770 / 1,991 | 25% | 6% | 840 |
| polars | 1.2 | 2.8 / 3.4 | 234 / 222 | 273 / 270 | 24% | 3% | 56 |
| | 2 | 12.8 / 15.8 | 1,049 / 980 | 1,201 / 1,149 | 31% | 5% | 765 |
| xgboost | 1.2 | 0.9 / 1.1 | 70 / 65 | 105 / 101 | 36% | 3% | 31 |
| | 2 | 5.0 / 4.7 | 413 / 358 | 516 / 505 | 28% | 5% | 271 |
| memcached | 1.2 | 62.3 / 58.9 | 191 / 138 | 232 / 172 | 42% | 7% | 47 |
| | 2 | 282 / 309 | 829 / 878 | 927 / 971 | 61% | 6% | 341 |

- **The replay is within 20% of the real run** in six rows of eight. Its pages in are a quarter too few
  for `duckdb` at 20% over, and 39% too many for `memcached`. It is sensitive, too: with slightly other
  clocks, `xgboost`'s 413 became 336, as the mean of three. Average several replays before believing a
  small gain.
- **A quarter to a third of read-ahead is wasted** on the three analytic engines, and about half on
  `memcached`. On `polars` and `xgboost` most of that comes from the windows of scans, and on `duckdb`
  from fetching around a fault.
- **At 20% over, the choice of victims costs more than that.** Without its waste, `duckdb` would still
  page in 200,000 pages, where random eviction takes 114,000 and LRU 2,000. Those two are flattered,
  though: they never evict what the traced run had in memory.
- **Scans looked too far over resident memory.** A window reached up to 128 MiB ahead for missing pages
  (`kReachPerPage`, then 64). With 2 MiB, `polars` at 20% over replayed 144,000 pages in for 238,000, and wasted 6%
  for 26%, with no more faults. Two real runs of each agreed: 184,000 and 156,000, for 217,000 and
  260,000. `sort` at 40% of its size paged in 29% less. `columns` paged in 13% less, but faulted a quarter
  more. At twice the limit the real gain was 11% on `polars`, and next to none on the others. The reach is
  [now 16 MiB](read-ahead.md#how-far-a-scan-looks).

What the model does not see:

- **Uses of pages that the traced run had in memory,** which are the hottest fifth. Evicting one costs
  nothing until the traced run, too, has lost it and wanted it back.
- **Writes.** Every page that has been paged in counts as clean.
- **Time.** The trace's clock is scaled to the unconstrained run's length, plus 60 µs for a fault and 2 µs
  for a page, shared among the busy threads. Threads keep the order that they had while traced. Pages
  come and go at once, so nobody waits for room or for a page on its way, which a real run counts as a
  fault. Nor does reading ahead early earn anything.
- **Registers, and offsets within a page.** No pointers are followed, and strides are seen in whole pages.
  So it is no guide to `sort` at twice the limit, whose merge follows pointers: at a fifth of its size,
  that replayed 1,231,000 faults, and the real run took 50,000.
- **Mappings and forks.** A first touch fills one page. No page is shared, unwritable or locked, and one
  that holds only zeros is evicted like any other.

## The engines at full size

`make bench-bound OPTIONS=engine`, with the policy of 945d8b4. Single runs on 8-core EPYC virtual machines; tracing took up to 21 minutes. Thousands of pages in / of those
that were alone, or of the pager's faults.

| | over | bound | optimal | LRU | random | pager | its policy, replayed | wasted | ideal, LRU |
|---|---|---|---|---|---|---|---|---|---|
| duckdb | 1.2 | 0 | 0 / 0 | 40 / 2 | 505 / 249 | 1,131 / 39 | 913 / 32 | 22% | 1.00 |
| lucene (4 GiB heap) | 1.2 | 0 | 0 / 0 | 57 / 5 | 219 / 145 | 1,053 / 35 | 334 / 11 | 18% | 1.00 |
| polars | 1.2 | 53 | 278 / 1 | 490 / 2 | 906 / 363 | 1,218 / 12 | 970 / 9 | 9% | 1.00 |
| dask | 1.2 | 28 | 172 / 32 | 913 / 109 | 871 / 385 | 1,305 / 13 | 1,214 / 18 | 15% | 1.00 |
| xgboost | 1.2 | 0 | 0 / 0 | 107 / 5 | 181 / 103 | 453 / 4 | 196 / 1 | 34% | 1.00 |
| memcached | 1.2 | 0 | 8 / 5 | 187 / 114 | 731 / 634 | 873 / 411 | 1,288 / 488 | 46% | 1.01 |
| duckdb | 2 | 1,502 | 1,991 / 155 | 4,099 / 431 | 4,306 / 943 | 8,016 / 282 | 6,696 / 281 | 19% | 1.07 |
| lucene | 2 | 344 | 595 / 80 | 2,157 / 223 | 3,339 / 1,183 | 13,819 / 439 | 7,905 / 276 | 20% | 1.02 |
| polars | 2 | 1,306 | 2,110 / 32 | 4,041 / 56 | 3,842 / 254 | 4,015 / 51 | 3,994 / 29 | 12% | 1.00 |
| dask | 2 | 1,237 | 1,752 / 135 | 4,546 / 191 | 4,176 / 376 | 5,677 / 67 | 5,997 / 87 | 24% | 1.01 |
| xgboost | 2 | 245 | 549 / 17 | 2,001 / 55 | 1,644 / 173 | 2,108 / 20 | 1,920 / 14 | 14% | 1.00 |
| memcached | 2 | 733 | 878 / 623 | 2,791 / 2,026 | 3,418 / 2,691 | 5,493 / 2,320 | 5,677 / 2,462 | 52% | 1.16 |

The JVMs use less of their heaps when they are slowed, so `lucene`'s rows are too low. `h2`, at 40% of its size, then never passed the limit at all.

- **Physics does not forbid the aims; the lack of accessed bits is what costs.** At 20% over, LRU pages in a third of what the pager does on these six. We had
  assumed that DuckDB uses all its tables in each round, and so must move its overrun five times. In fact 900 MiB of them are never read again, in blocks of 256 KiB
  that lie between the live ones. Hardly a region is more than half dead.
- **Faults can find those blocks only by evicting everything once,** which is four times the overrun, all of it dirty. That is what "random" amounts to, and
  [when it was run](victims.md#at-full-size) it doubled the page-outs and saved no page-ins.
- **Without knowing the past, "random" is the yardstick for bytes,** and it pays a fault for every second page. The pager takes 1.2 to 2.5 times its pages (five
  times on `lucene`), and a quarter to a thirtieth of its lone misses as faults, except on `memcached`.
- **At twice the limit even LRU gains little.** `memcached` then has two million lone misses, and each holds one of four server threads for about 100 µs. That is
  50 s on top of 23, or a slowdown of 3 under any policy that does not know the dice.

## Where not to trust this

- A collector adapts to being slow. While traced, G1 shrank its young generation from hundreds of MiB
  to 50, and Go's heap peaked a tenth lower. So their rows are too low, at 20% over above all.
- The ideal is an estimate, not a proof. The optimum minimises pages, not waits, and fetching a lone
  page's neighbours can beat it. `merge` shows that: its 200 scans all count as alone, for an ideal of
  2.79 at twice the limit, which the pager beats.
- The unconstrained times shared a machine too, and threads are taken never to wait for each other.
  Both make the ideal lower.
- Pages shared after a fork are counted once for each process, so the forking programs are left out.
