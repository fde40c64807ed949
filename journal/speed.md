# Speed: the baseline, today, and the aims

The baseline is commit **038b54a**, the first that ran real programs from start to finish. How it got
from there is in [replacement.md](replacement.md), [fault-path.md](fault-path.md),
[first-touches.md](first-touches.md) and [small-changes.md](small-changes.md).

## Against the baseline

Seconds at 20% over, the two versions taken in turn on a 32-core EPYC that ran nothing else. "Now" is
commit b4ecbe8. Build each, and run
`make bench OPTIONS="gentle hard --rivals none --reuse --seed 2267 --parallel 4"`.

| | enough memory, twice | baseline | now | ratio of medians |
|---|---|---|---|---|
| sort | 9.9, 11.2 | 14.0, 14.9, 15.4 | 14.3, 13.8, 13.5 | 0.93 |
| pandas | 17.6, 11.5 | 15.8, 14.6, 13.7 | 14.3, 13.8, 12.7 | 0.95 |
| sqlite | 19.2, 22.7 | 49.0, 86.2, 48.5 | 33.4, 31.9, 30.4 | 0.65 |
| matmul | 9.6, 7.6 | 43.9, 52.1, 41.2 (see below) | 14.6, 14.1, 13.1 | 0.32 |
| redis | 32.1, 33.0 | 41.9, 60.8, 40.1 | 41.0, 40.5, 43.5 | 0.98 |
| jvm | 9.6, 9.3 | 55.5, 80.0, 54.5 | 29.6, 27.1, 29.2 | 0.53 |
| go | 8.9, 8.6 | 23.8, 35.2, 26.5 | 16.9, 15.9, 15.1 | 0.60 |
| graph | 13.9, 13.4 | 20.4, 22.1, 19.8 | 16.9, 18.1, 18.4 | 0.89 |
| hashjoin | 8.2, 8.1 | 46.8, 53.6, 46.5 | 25.8, 28.0, 29.4 | 0.60 |
| columns | 13.3, 12.5 | 34.7, 42.2, 34.4 | 17.1, 20.0, 20.3 | 0.58 |
| hotset | 11.4, 10.6 | 119.9, 106.4, 117.0 | 44.0, 77.1, 70.4 | 0.60 |
| pipeline | 6.6, 6.9 | 16.7, 21.2, 17.0 | 9.5, 10.7, 10.9 | 0.63 |
| **geometric mean** | | 33.1, 40.4, 32.8 | 20.7, 22.0, 21.7 | **0.66** |

During the baseline's second run the machine's host was very busy, and its `matmul` gave
[a wrong output](unexplained-failures.md).

Earlier versions, on other seeds, had 21.1, 20.2, 21.1 (commit 7763669), 20.2, 20.0, 21.2 (a3faaa4) and 19.9, 19.9,
21.1 (05ada9e). That looked like a loss of 8%, so the last of those, with a few fixes (98ef928), took turns with
32cc2bb on seed 5113: 22.1, 21.6, 23.2 against 23.0, 20.3, 23.0. No loss shows, and no gain either: **on these twelve,
the later work has been for safety and for slow disks, not for speed.** `jvm` now takes an eighth more faults, and
`sort`'s median fault waits 135 µs instead of 57, since it brings a batch along; neither moved the wall time.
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
