# Speed: the baseline, today, and the aims

The baseline is commit **038b54a**, the first that ran real programs from start to finish. How it got
from there is in [replacement.md](replacement.md), [fault-path.md](fault-path.md),
[first-touches.md](first-touches.md) and [small-changes.md](small-changes.md).

This is the pager before it was [rebuilt for engines](engines.md).

## Against kernel swap

![Slowdown of twelve programs at 20% over, under Spillway and under kernel swap](slowdown.png)

| | Spillway, three runs | its first version | swap to disk | to zram | to zswap | to nbdkit | to `spillway device` |
|---|---|---|---|---|---|---|---|
| sort | 1.03 1.02 1.27 | 1.27 | 1.32 | 1.33 | 1.35 | 2.5 | 2.6 |
| pandas | 0.82 0.83 0.81 | 1.10 | 1.44 | 1.17 | 1.27 | 1.8 | 2.2 |
| sqlite | 1.31 1.29 1.29 | 1.84 | 1.55 | 1.25 | 1.41 | 2.0 | 1.5 |
| matmul | 2.27 1.92 1.68 | 4.61 | cut off † | ††† | ††† | cut off | cut off |
| redis | 1.07 1.18 1.33 | 1.31 | 1.11 | 1.07 | 1.07 | 1.4 | 1.5 |
| **those five: geomean, worst** | **1.20, 1.92** | 1.73, 4.61 | | | | | |
| jvm | 2.88 3.41 2.94 | 5.07 | 2.90 † | 1.56 †† | ††† | 4.0 | cut off |
| go | 1.61 1.50 1.56 | 2.52 | 1.99 | 1.53 † | 1.58 † | 2.0 | 2.0 |
| graph | 1.68 1.73 1.35 | 1.59 | 6.78 †† | 4.69 †† | 5.85 †† | cut off | cut off |
| hashjoin | 2.36 2.90 2.52 | 5.40 | 4.29 | 1.78 | 1.92 | cut off | cut off |
| columns | 1.43 1.37 1.41 | 2.01 | 2.32 | ††† | 2.25 † | 1.3 | 1.3 |
| hotset | 2.88 3.25 3.20 | 6.95 | 4.79 | 1.98 † | 2.22 † | cut off | cut off |
| pipeline | 1.46 1.37 1.57 | 2.20 | 4.97 | 2.59 † | 2.83 | cut off | cut off |
| **those seven: geomean, worst** | **2.00, 3.20** | 3.19, 6.95 | | | | | |

The other columns are medians of three runs; the last two are single runs, through nbdfuse and a loop
device. Each † is a run that the kernel OOM-killed, and then the plot shows no bar. A rival was cut off at
eight times the unconstrained time. Each of the three runs had an 8-core virtual machine (Linux 7.3,
cgroup v1), shared with its donors, with two copies and 10 µs added to each round trip. The machines were
noisy. Their disks are probably cached by their hosts, which flatters disk swap and our donors too. `pandas`
is below 1 only because its unconstrained time ranged from 9 to 20 s. Held against the unconstrained run just before each, rather
than the median of the machine's, the two means are 1.32 and 1.89. Every output was checked. This is commit 062481f; to repeat it:

```sh
make bench OPTIONS="gentle hard --repeats 3 --rivals disk,zram,zswap,nbdkit,device"
```

## Against the baseline

Seconds at 20% over, the two versions taken in turn on a 32-core EPYC that ran nothing else. "Now" is
commit 062481f. Build each, and run
`make bench OPTIONS="gentle hard --rivals none --reuse --seed 3931 --parallel 4"`.

| | enough memory, twice | baseline | now | ratio of medians |
|---|---|---|---|---|
| sort | 13.5, 9.3 | 14.7, 13.9, 15.7 | 13.5, 14.8, 12.5 | 0.92 |
| pandas | 18.0, 10.0 | 15.5, 15.2, 15.5 | 12.7, 13.5, 12.6 | 0.82 |
| sqlite | 20.0, 21.6 | 51.0, 46.8, 52.1 | 33.2, 30.9, 28.0 | 0.61 |
| matmul | 7.7, 7.2 | 45.2, 43.3, 47.0 | 13.2, 13.6, 12.9 | 0.29 |
| redis | 32.7, 32.8 | 44.5, 43.3, 46.0 | 36.8, 45.2, 40.4 | 0.91 |
| jvm | 9.9, 9.1 | 61.9, 56.5, 55.8 | 25.9, 28.9, 25.2 | 0.46 |
| go | 8.8, 8.6 | 26.9, 24.8, 24.3 | 14.3, 15.7, 13.5 | 0.58 |
| graph | 14.3, 13.5 | 20.5, 21.6, 21.6 | 16.4, 19.7, 18.0 | 0.83 |
| hashjoin | 7.7, 7.5 | 44.3, 50.3, 48.1 | 25.8, 29.2, 28.0 | 0.58 |
| columns | 12.9, 12.3 | 34.3, 39.1, 37.1 | 18.1, 20.5, 19.6 | 0.53 |
| hotset | 10.5, 10.4 | 94.0, 102.8, 96.9 | 41.3, 77.2, 68.6 | 0.71 |
| pipeline | 6.4, 5.9 | 16.7, 17.9, 17.7 | 9.6, 11.0, 10.5 | 0.59 |
| **geometric mean** | | 33.4, 33.5, 34.1 | 19.6, 22.5, 20.5 | **0.61** |

A little earlier, b4ecbe8 had 20.7, 22.0 and 21.7 against 33.1, 40.4 and 32.8, on seed 2267. In that second run of the
baseline, `matmul` gave [a wrong output](unexplained-failures.md).

Earlier versions, on other seeds, had 21.1, 20.2, 21.1 (commit 7763669), 20.2, 20.0, 21.2 (a3faaa4) and 19.9, 19.9,
21.1 (05ada9e). So b4ecbe8 looked like a loss of 8%, and the last of those, with a few fixes (98ef928), took turns with
32cc2bb on seed 5113: 22.1, 21.6, 23.2 against 23.0, 20.3, 23.0. No loss shows, and no gain either: **on these twelve,
the later work has been for safety and for slow disks, not for speed.** `jvm` now takes an eighth more faults, and
`sort`'s median fault waits 135 µs instead of 57, since it brings a batch along; neither moved the wall time.
A fault costs more on this machine than on those above: `hashjoin` is at 3.7 here, and `hotset` at 4 to 7.

## Against the aims

The runs against swap (commit 062481f, seed 7459), each divided by the median of its own machine's unconstrained
runs. The last two rows are single runs.

**That flatters `pandas`.** We had touched 16 GiB on each machine to warm it, and ours were the first runs afterwards. Its
unconstrained time was 9 to 14 s then, and 14 to 20 s later. Against the unconstrained run just before, it is at 1.34, `graph` at
1.23, and the two means are 1.32 and 1.89. The rivals ran later, so their `pandas` is not comparable with ours.

| | sort | pandas | sqlite | matmul | redis | jvm | go | graph | hashjoin | columns | hotset | pipeline |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 20% over | 1.03 | 0.82 | 1.29 | 1.92 | 1.18 | 2.94 | 1.56 | 1.68 | 2.52 | 1.41 | 3.20 | 1.46 |
| thousands of faults | 8 | 1 | 47 | 21 | 32 | 313 | 98 | 8 | 156 | 13 | 346 | 31 |
| GiB in | 0.5 | 0.4 | 1.2 | 13.4 | 0.2 | 8.5 | 3.4 | 3.2 | 1.2 | 7.5 | 2.5 | 2.6 |
| CPU of pager and donors over the job's | 0.37 | 0.36 | 0.78 | 1.09 | 0.57 | 1.66 | 0.84 | 0.80 | 2.80 | 0.50 | 3.68 | 1.20 |
| with 20 µs of delay | 1.32 | 1.29 | 1.15 | 2.19 | 1.15 | 3.54 | 1.65 | 1.47 | 3.06 | 1.82 | 3.53 | 1.51 |
| twice the limit | 3.90 | 1.06 | 2.94 | 4.64 | 1.17 | 10.53 | 4.31 | 2.35 | 4.38 | 1.61 | 7.40 | 2.47 |

| | aim | at commit 23b8b0f | now | |
|---|---|---|---|---|
| Five gentle programs: geomean, worst | 1.10, 1.25 | 1.26, 1.95 | 1.20, 1.92 | missed |
| Seven hard ones | 1.25, 2 | 1.89, 3.27 | 2.00, 3.20 | missed |
| The same two means with 20 µs | | | 1.38 and 2.21 | |
| All at twice the limit | 2 | 3.04 | 3.14 | missed |
| Ahead of swap to disk, on the eleven that it ever finished | | | 1.59 against 2.55; worst 3.20 against 6.78 | met |
| Ahead of swap to nbdkit, on its seven, and to our own device, on its six | | | 1.36 against 1.99; 1.19 against 1.79 | met |
| Ahead of zram, on its ten | | 1.49 against 1.75 | 1.61 against 1.71; worst 3.20 against 4.69 | met, but see below |
| Ahead of zswap, on its ten | | 1.51 against 1.67 | 1.50 against 1.91; worst 3.20 against 5.85 | met, but see below |
| One fault over raw TCP: p50 | 2 | 2.2 to 2.6 | 1.9 to 2.7 | missed in four runs of six |
| and p99 | 5 | 2.3 to 5.5 | 1.8 to 2.7 | met |
| Eight threads' rate over one's, on 8 cores | 5 | 2.2 to 2.9 | 1.8 to 2.7 | missed |
| A scan over a raw stream: reading; writing | 0.5 | 0.25 to 0.35; 0.13 to 0.21 | 0.28 to 0.38; 0.17 to 0.23 | missed |
| A donor killed at the peak: longest fault | 100 ms | 16 to 21 ms | 16 to 24 ms | met |
| and the time it adds | 5% | 1.4 to 1.6% | 2.0%, 5.4% and 0.8% | met in two runs of three |
| Starting a command | 20 ms | 11.7 to 12.0 ms | 9.6 to 12.7 ms | met |
| A job under its limit | 1% | -0.2% to +0.6% | -0.3% to +1.3% | met in five runs of six |
| CPU of pager and donors over the job's | 0.5 | 0.44 to 4.2 | 0.36 to 3.7 | missed on nine |
| and when idle, with pages out | none | 0.4% of a core for each container | 0.3 to 0.4% | nearly |
| 25 containers on one host: the slowest over the median | none starves | 0.56 to 0.62 | 0.73 to 0.79 | met |

The two columns are from different machines, and differ by less than one machine does from the next: only
[pairs of runs](small-changes.md) show a gain. The rows from the single fault down are `make bench-faults` and
`make bench-crowd`, on three machines each. In one run of eight threads, one fault took 0.96 s; we don't know why.

Of 108 runs under swap to disk, zram or zswap, 28 were OOM-killed. The worst cases of zram and zswap are each
the one run of `graph` that survived. Without it both beat our worst case, and zram our mean too, 1.53 against 1.60. Where zram survives, it beats us clearly on `redis`, `jvm`,
`hashjoin` and `hotset`. Swap to nbdkit and to our device won only on `columns`, in single runs, 1.3 against 1.4. They
had 2.4 there the time before, so we take it for noise.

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

These seven were written after the policy, without regard to it. They are no longer unseen:
`fft` did not finish at all, and led to three changes, `records` undid two, and `strings` was written for
[pointer walks](pointer-walks.md). Three runs on one machine; for zram, the median of those that were not OOM-killed (†).

| | backprop | merge | ledger | node | fft | records | strings |
|---|---|---|---|---|---|---|---|
| Spillway | 1.22, 1.22, 1.34 | 1.47, 1.32, 1.24 | 5.42, 4.26, 5.21 | 5.14, 5.87, 5.14 | 4.87, 4.52, 4.82 | 3.36, 5.27, 3.05 | 9.08, 8.64, 8.61 |
| at commit 23b8b0f, on other machines | 1.19 | 1.26 | 2.13 | 3.63 | 3.61 | 3.20 | |
| zram | 1.88 | 2.43 | 4.52 | 2.83 | 6.25 †† | 3.83 † | ††† |

Three of them look much worse than before, so 98ef928, which is soon after that commit, took turns with 062481f on one
machine. Seconds:

| | `ledger` | `fft` | `node` |
|---|---|---|---|
| 98ef928 | 14.6, 12.8, 14.4 | 21.6, 20.7, 22.7 | 61.6, 55.9, 64.5 |
| 062481f | 14.0, 13.5, 13.1 | 20.8, 21.4, 20.8 | 63.7, 71.6, 74.0 |

So it was the machines, except that **`node` may have lost a seventh.** It takes as many faults as before. We suspected the search for
pointers, but at 60% of its size it took 16.0 to 17.5 s with that, and 15.5 to 16.7 without. The cause is not known.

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
