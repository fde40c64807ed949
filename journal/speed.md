# Speed: the baseline, today, and the aims

The baseline is commit **038b54a**, the first that ran real programs from start to finish. How it got
from there is in [replacement.md](replacement.md), [fault-path.md](fault-path.md),
[first-touches.md](first-touches.md) and [small-changes.md](small-changes.md).

## Against the baseline

Seconds at 20% over, the two versions taken in turn on a 32-core EPYC that ran nothing else. "Now" is
commit 05ada9e. Build each, and run
`make bench OPTIONS="gentle hard --rivals none --reuse --seed 9433 --parallel 4"`.

| | enough memory | baseline | now | ratio of medians |
|---|---|---|---|---|
| sort | 9.7 | 14.2, 12.1, 15.5 | 12.7, 12.5, 13.2 | 0.89 |
| pandas | 15.2 | 18.8, 12.7, 14.4 | 12.3, 12.3, 12.6 | 0.85 |
| sqlite | 19.5 | 45.3, 44.6, 52.8 | 26.5, 28.0, 25.9 | 0.58 |
| matmul | 9.5 | 43.5, 39.6, 47.5 | 13.8, 12.8, 13.0 | 0.30 |
| redis | 31.3 | 43.0, 38.8, 48.6 | 38.4, 36.9, 40.2 | 0.89 |
| jvm | 9.3 | 52.0, 51.2, 60.7 | 26.5, 26.9, 28.7 | 0.52 |
| go | 8.3 | 26.3, 25.2, 33.6 | 13.1, 14.0, 18.0 | 0.53 |
| graph | 12.6 | 18.8, 19.4, 25.2 | 17.0, 16.9, 17.7 | 0.88 |
| hashjoin | 7.5 | 47.1, 45.1, 64.7 | 26.3, 26.0, 26.7 | 0.56 |
| columns | 13.5 | 36.9, 33.4, 43.7 | 16.8, 16.3, 19.1 | 0.46 |
| hotset | 11.5 | 100.0, 104.8, 119.3 | 70.6, 66.6, 68.1 | 0.65 |
| pipeline | 7.1 | 17.8, 16.4, 21.5 | 9.5, 10.3, 10.8 | 0.58 |
| **geometric mean** | | 33.2, 30.6, 38.3 | 19.9, 19.9, 21.1 | **0.60** |

That ratio flatters us, since the baseline had a slow run. Earlier versions, on other seeds, had 20.2, 20.0
and 21.2 (commit a3faaa4) and 21.1, 20.2 and 21.1 (7763669), against a baseline of about 31. So **these twelve have
gained only some 5% since the last of those,** chiefly `jvm` and `go`.
A fault costs more on this machine than on the README's: `hashjoin` is at 3.5 here, and `hotset` near 6.

## Against the aims

The README's runs (commit 23b8b0f, seed 8317), each divided by the median of its own machine's unconstrained
runs. The last two rows are single runs.

| | sort | pandas | sqlite | matmul | redis | jvm | go | graph | hashjoin | columns | hotset | pipeline |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 20% over | 1.12 | 0.96 | 1.24 | 1.95 | 1.22 | 2.57 | 1.75 | 1.35 | 2.46 | 1.24 | 3.27 | 1.42 |
| thousands of faults | 15 | 1 | 36 | 21 | 32 | 360 | 97 | 10 | 157 | 13 | 362 | 32 |
| GiB in | 0.5 | 0.4 | 1.0 | 13.4 | 0.2 | 8.9 | 3.4 | 3.1 | 1.2 | 7.4 | 2.7 | 2.7 |
| CPU of pager and donors over the job's | 0.44 | 0.46 | 0.64 | 1.12 | 0.57 | 1.58 | 0.94 | 0.92 | 3.10 | 0.71 | 4.22 | 1.31 |
| with 20 µs of delay | 1.20 | 1.03 | 1.37 | 1.80 | 1.19 | 2.37 | 1.59 | 1.39 | 2.61 | 1.02 | not run | 1.26 |
| twice the limit | 4.83 | 1.13 | 3.38 | 3.30 | 1.40 | 9.54 | 5.21 | 1.42 | 4.75 | 1.39 | 6.57 | 2.41 |

| | aim | at commit 5f529a7 | now | |
|---|---|---|---|---|
| Five gentle programs: geomean, worst | 1.10, 1.25 | 1.21, 1.83 | 1.26, 1.95 | missed |
| Seven hard ones | 1.25, 2 | 1.94, 4.34 | 1.89, 3.27 | missed |
| All at twice the limit | 2 | 3.10 | 3.04 | missed |
| Ahead of swap to disk, to nbdkit and to our own device | | | in geomean and worst case | met |
| Ahead of zram, on the ten that it ever finished | | | 1.49 against 1.75; worst 3.27 against 4.39 | met, but see below |
| Ahead of zswap, on its nine | | | 1.51 against 1.67; worst 3.27 against 2.74 | worst case missed |
| One fault over raw TCP: p50 | 2 | 2.1 to 3.0 | 2.2 to 2.6 | missed |
| and p99 | 5 | 4.7 to 8.6 | 2.3 to 5.5 | met in five runs of six |
| Eight threads' rate over one's | 5 | 3.3 to 3.5, on 32 cores | 2.2 to 2.9, on 8 | missed |
| A scan over a raw stream | 0.5 | 0.36 reading, 0.23 writing | 0.25 to 0.35; 0.13 to 0.21 | missed |
| A donor killed at the peak: longest fault | 100 ms | 14 ms | 16 to 21 ms | met |
| and the time it adds | 5% | 0.5% and 2.2% | 1.4 to 1.6% | met |
| Starting a command | 20 ms | | 11.7 to 12.0 ms | met |
| A job under its limit | 1% | | -0.2% to +0.6% | met |
| CPU of pager and donors over the job's | 0.5 | 0.35 to 3.9 | 0.44 to 4.2 | missed on ten |
| and when idle, with pages out | none | | 0.4% of a core for each container | nearly |
| 25 containers on one host | none starves | | the slowest gets 0.56 to 0.62 of the median | met |

The two columns are from different machines, and differ by less than one machine does from the next: only
[pairs of runs](small-changes.md) show a gain. The rows from the single fault down are `make bench-faults` and
`make bench-crowd`, on three machines each. Of 108 runs under swap to disk, zram or zswap, 30 were OOM-killed.
Where zram survives, it beats us on `redis`, `go`, `hashjoin` and `hotset`.

All of that is with an idle disk. With other work saturating the one that a local cluster's donors share,
`matmul` took 88 s instead of 21, and `jvm` 53 instead of 20: see [write-behind.md](write-behind.md).

## Why each is missed

[The replay against Belady's optimum](bound.md) gives the bounds.

- **`hashjoin`** and **`hotset`** are physics first: with true LRU and a fault as cheap as a bare round
  trip they would be at 1.48 and 2.13. `hashjoin` takes as few faults as LRU would. The rest is the way
  to the pager and back, which zram does not pay.
- **`matmul`** is bound by throughput: it needs 14 GiB in short bursts, 2.3 times what the optimum
  would, and gets some 2 GiB/s. [Huge pages](huge-pages.md), more threads, reading from both copies and
  spreading its misses gained 0 to 10% each.
- **`jvm`** and **`go`** cycle through their whole heaps. Half of their waiting is lone faults, and
  the rest is for read-ahead and for moves. They still move several times what LRU would, though a traced
  collector adapts, and so flatters that bound. By the replay, accessed bits would halve their misses.

## Programs that came later

These six were written after the policy, without regard to it. They are no longer unseen:
`fft` did not finish at all, and led to three changes, and `records` undid two. Three runs; for zram, the
median of those that were not OOM-killed (†).

| | backprop | merge | ledger | node | fft | records |
|---|---|---|---|---|---|---|
| Spillway | 1.19, 1.15, 1.39 | 1.26, 1.28, 1.26 | 2.13, 2.02, 2.17 | 3.85, 3.56, 3.63 | 3.33, 3.69, 3.61 | 3.45, 3.20, 2.42 |
| at commit 5f529a7, on other machines | 1.40 | 1.59 | 3.24 | 7.70 | 4.91 | |
| zram | 1.81 | 2.35 | 3.61 †† | 2.56 † | 5.29 † | 3.34 †† |

A program that does little but walk its heap at random is far worse than any of these. In single runs at 20%
over, a Python sort of small dictionaries, with its exit, was 7.9 times slower, and an `awk` count of
nine million keys was stopped at four times.

## What to try next

1. Spare the program the two switches of address space that each fault [costs it](fault-path.md#what-a-fault-costs-the-program):
   a server on another core, and a thread of the program's own process to keep its core awake.
2. A lock for each region instead of one for the map.
3. Tell clean pages by write protection, so that they need not be read to be evicted.
4. Let the kernel drop clean pages itself, so that [the reserve](replacement.md#the-reserve) is not idle.
5. Read-write protection as a sign of life, where a kernel offers it.
6. Measure heat in faults, not seconds. A program that is held up by faults looks slower than it is, and so a
   hot set that has just moved comes back page by page.
