# Speed: the baseline, today, and the aims

The baseline is commit **038b54a**, the first that ran real programs from start to finish. How it got
from there is in [replacement.md](replacement.md), [fault-path.md](fault-path.md) and
[first-touches.md](first-touches.md).

## Against the baseline

Seconds at 20% over, the two versions taken in turn on a 32-core EPYC that ran nothing else. "Now" is
commit 7763669 with the change of a89ef44. Build each, and run
`make bench OPTIONS="gentle hard --rivals none --reuse --seed 7717 --parallel 4"`.

| | enough memory | baseline | now | ratio of medians |
|---|---|---|---|---|
| sort | 9.7 | 16.0, 13.5, 13.3 | 12.8, 11.6, 13.2 | 0.95 |
| pandas | 16.9 | 16.6, 13.5, 13.3 | 12.9, 11.6, 13.4 | 0.96 |
| sqlite | 19.9 | 46.6, 48.6, 50.6 | 28.7, 28.8, 33.0 | 0.59 |
| matmul | 9.9 | 41.0, 42.3, 42.1 | 14.1, 13.7, 14.3 | 0.33 |
| redis | 31.9 | 40.6, 40.8, 43.0 | 38.9, 36.9, 40.6 | 0.95 |
| jvm | 9.4 | 52.6, 51.6, 47.9 | 30.8, 31.1, 29.9 | 0.60 |
| go | 9.1 | 24.1, 22.6, 23.7 | 15.6, 15.5, 17.6 | 0.66 |
| graph | 13.5 | 19.0, 18.5, 18.8 | 17.0, 16.2, 17.6 | 0.90 |
| hashjoin | 7.8 | 42.9, 43.9, 43.6 | 27.6, 26.4, 28.1 | 0.63 |
| columns | 12.8 | 35.0, 33.9, 34.8 | 17.5, 16.5, 18.5 | 0.50 |
| hotset | 10.3 | 101.3, 65.5, 96.5 | 69.5, 63.5, 42.8 | 0.66 |
| pipeline | 6.3 | 16.8, 16.8, 16.3 | 11.1, 10.6, 11.2 | 0.66 |
| **geometric mean** | | 32.3, 30.1, 31.1 | 21.1, 20.2, 21.1 | **0.68** |

`sort`, `pandas` and `redis` show no gain. Commit a3faaa4, on another seed, had 20.2, 20.0 and 21.2, a ratio
of 0.63. So **the work since then has not made these twelve faster.** What it gained was probably spent on
safety: donors now save everything behind, and the pager counts its own excess inside the limit.
A fault costs more on this machine than on the README's: `hashjoin` is at 3.5 here, and `hotset` near 6.

## Against the aims

The README's runs (commit 5f529a7, seed 6203), each divided by the median of eight or nine unconstrained
runs. The last two rows are single runs.

| | sort | pandas | sqlite | matmul | redis | jvm | go | graph | hashjoin | columns | hotset | pipeline |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 20% over | 1.10 | 0.97 | 1.19 | 1.83 | 1.12 | 4.34 | 1.79 | 1.04 | 2.70 | 1.18 | 3.19 | 1.27 |
| thousands of faults | 4 | 0 | 29 | 14 | 31 | 290 | 98 | 5 | 158 | 9 | 363 | 30 |
| GiB in | 0.5 | 0.4 | 1.0 | 13.9 | 0.2 | 12.0 | 4.9 | 3.2 | 1.3 | 8.2 | 2.8 | 3.1 |
| CPU of pager and donors over the job's | 0.35 | 0.40 | 0.68 | 1.22 | 0.56 | 2.15 | 1.16 | 1.01 | 3.36 | 0.74 | 3.93 | 1.35 |
| with 20 µs of delay | 1.26 | 1.03 | 1.30 | 1.25 | 1.09 | 3.02 | 2.03 | 1.06 | 2.89 | 1.25 | 5.20 | 1.40 |
| twice the limit | 4.91 | 1.12 | 3.66 | 3.11 | 1.31 | 14.49 | 6.21 | 1.23 | 4.68 | 1.21 | 6.77 | 2.25 |

| | aim | at commit 538200e | now | |
|---|---|---|---|---|
| Five gentle programs: geomean, worst | 1.10, 1.25 | 1.23, 1.77 | 1.21, 1.83 | missed |
| Seven hard ones | 1.25, 2 | 1.96, 4.44 | 1.94, 4.34 | missed |
| All at twice the limit | 2 | 2.82 | 3.10 | missed |
| Ahead of swap to disk, to nbdkit and to our own device | | | in geomean and worst case, counting runs cut off | met |
| Ahead of zram, on the nine that it ever finished | | 1.56 against 1.59 | 1.47 against 1.64; worst 3.19 against 2.27 | worst case missed |
| Ahead of zswap, on its ten | | 1.60 against 1.84 | 1.42 against 1.97; worst 3.19 against 6.12 | met on those |
| One fault over raw TCP: p50 | 2 | 1.9 to 2.4 | 2.1 to 3.0 | missed |
| and p99 | 5 | 2.5 to 8.2 | 4.7 to 8.6 | missed |
| Eight threads' rate over one's | 5 | 2 to 2.9 | 3.3 to 3.5 | missed |
| A scan over a raw stream | 0.5 | 0.18 to 0.20 | 0.36 reading, 0.23 writing; 1.39 and 0.66 on an EPYC whose raw stream was slow | missed |
| A donor killed at the peak: longest fault | 100 ms | 42 ms | 6 ms; 14 in a later run | met |
| and the time it adds | 5% | 12 to 24% | 0.5% and 2.2%; 5% with 1.6 GiB out | met |
| Starting a command | 20 ms | 9.6 and 11 ms | not repeated | met |
| A job under its limit | 1% | -1.0% to +1.2% | not repeated | at the edge |
| CPU of pager and donors over the job's | 0.5 | 0.38 to 4.9 | 0.35 to 3.9 | missed on ten |
| 25 containers on one host | none starves | the slowest gets 0.6 to 0.7 of the median | not repeated | met |

The two columns are from different machines. The rows from the single fault down are those of
[fault-path.md](fault-path.md), [bulk.md](bulk.md), [losing-the-home.md](losing-the-home.md) and
[polling.md](polling.md). Of 108 runs under swap to disk, zram or zswap, 30 were OOM-killed.

The same machines had made a first set of runs twenty minutes before. It was put aside because two of its 85
runs hung, on [a lost wake-up](fault-path.md#not-reading-the-userfaultfd); none did afterwards. In it `jvm` took 26, 21 and 17 s
against the README's 40, 35 and 39, and `node` 62, 59 and 67 against 118, 116 and 71. We know of no change between
the two that would explain that, and take it for the machines' neighbours.

## Why each is missed

[The replay against Belady's optimum](bound.md) gives the bounds.

- **`hashjoin`** and **`hotset`** are physics first: with true LRU and a fault as cheap as a bare round
  trip they would be at 1.48 and 2.13. `hashjoin` takes as few faults as LRU would. The rest is the way
  to the pager and back, which zram does not pay.
- **`matmul`** is bound by throughput: it needs 14 GiB in short bursts, 2.3 times what the optimum
  would, and gets some 2 GiB/s. [Huge pages](huge-pages.md), more threads, reading from both copies and
  spreading its misses gained 0 to 10% each.
- **`jvm`** and **`go`** cycle through their whole heaps. Half of their waiting is lone faults, and
  most of the rest is for dirty pages to leave, which one thread sends twice. They still move several
  times what LRU would, though a traced collector adapts, and so flatters that bound. The kernel's swap
  beat us on `jvm` in the two runs that it survived, one of them through our own device. It has accessed
  bits, and by the replay they would halve `jvm`'s misses. We have not confirmed that this is why.

## Programs that came later

These five were written after the policy, without regard to it. They are no longer unseen:
`fft` did not finish at all, and led to two changes. Three runs; for zram, the median of those that
were not OOM-killed (†).

| | backprop | merge | ledger | node | fft |
|---|---|---|---|---|---|
| Spillway | 1.30, 1.50, 1.40 | 1.51, 1.59, 1.68 | 4.21, 2.98, 3.24 | 7.85, 7.70, 4.68 | 4.91, 5.01, 4.89 |
| zram | 1.68 | 2.92 | 2.95 †† | 2.52 †† | 5.72 †† |

## What to try next

1. Spare the program the two switches of address space that each fault [costs it](fault-path.md#what-a-fault-costs-the-program):
   a server on another core, and a thread of the program's own process to keep its core awake.
2. A lock for each region instead of one for the map.
3. Tell clean pages by write protection, so that they need not be read to be evicted.
4. Let the kernel drop clean pages itself, so that [the reserve](replacement.md#the-reserve) is not idle.
5. Read-write protection as a sign of life, where a kernel offers it.
