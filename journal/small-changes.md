# Sixty small changes, tried all at once

## The problem

Three rounds of tuning had ended the same way: a change seemed to gain 5%, the next run of the same
code differed by 20%, and the change was dropped. Timers on `jvm` showed no one bottleneck. Of 49 s
that its threads waited, 24 were for faults of their own, 14 for read-ahead that was queued or in
flight, and 11 for a move to end. Evicting sent 205,000 TLB shootdowns, which were two thirds of the
helper's time.

## The method

Each change went behind a switch. A program ran with a random half of the switches on, and then on
the same machine with the other half. The logarithm of that pair's ratio was regressed on the
switches, with outliers weighted down and each program counting about equally. So every run
measures every switch, and 250 pairs resolve 0.7%. That took nine minutes a round on twenty 8-core
EPYC virtual machines. A round's winners stayed on for the next.

To repeat it, build commit 7e78a67 and run `make bench OPTIONS="--rivals none NAME"` with, say,
`SPILLWAY_TRIAL=,keep,dup,`. The figures are percent of wall time; negative is faster. One standard
error is 0.6 to 0.8, so of sixty switches one or two will have passed by luck.

## Kept

| switch | | time | also |
|---|---|---|---|
| `cleanscan` | A scan's victims count double if they are clean, so it misses the same pages on each pass. | -2.6 | 6% less written |
| `steady` | A stream earns 64 pages of read-ahead, not 256. It gets more only by catching up. | -2.5 | 6% fewer pages in |
| `keep` | A region whose pages come back to be rewritten gives up their slots at once. | -2.0 | 3.7% less CPU, 5% more written |
| `undone` | Fetching whole stops when 30% of sweeps are undone by it, not half. | -2.0 | |
| `dup` | A lone fault does not wait for a page that is on its way, but fetches it again. | -1.9 | |
| `pairs` | A sample is two runs of four pages, not eight single ones. | -1.4 | a quarter of its shootdowns |
| `read16` | The evictor reads 16 pages at a time, not 64. | -1.3 | |
| `flush` | Emptying staging flushes the whole TLB once, not twice. | -1.1 | |
| `rank` | Regions are ranked every 30 ms, not 10. | -1.1 | |
| `long` | A batch is copied in by one call, not four. | -0.7 | simpler |
| `w512` | The largest window is 512 pages, not 1,024. | -0.7 | 2.4% less CPU |
| `walk` | A sweep spares the pages that lie on a stride. | -0.1 | `fft` takes a fifth fewer faults |

The lesson is in the signs. We had thought that a program which waits for read-ahead wants more of it,
and had tried more threads and longer windows. **Nearly every winner moves fewer pages.** On these
machines a page that is fetched in vain costs about as much as the wait that it might have saved.

All together, with `forget` (below), against none, in random order on each machine:

| | fft | jvm | go at 2x | ledger | node | go | matmul | hashjoin | pipeline | merge | sqlite | columns | sort at 2x | hotset | graph | records |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| time, % | -26 | -22 | -19 | -13 | -11 | -9 | -6 | -5 | -5 | -3 | 0 | +2 | +3 | +4 | +5 | +60 |
| standard error | 8 | 7 | 8 | 6 | 2 | 3 | 4 | 3 | 2 | 2 | 6 | 6 | 4 | 17 | 4 | 7 |

The price is more faults, since shorter windows have more markers: up to 80% more on the scans.

## A winner that was not

`forget` dropped a region's record of which pages are hot after 64 faults instead of 256. It gained
0.9% overall and 2.7% on the collected heaps. `records` was written afterwards, and it lost 60% there,
with three times the faults: a Python heap keeps hot and cold pools side by side, and that record is
all that tells them apart. So it went. Never forgetting changed nothing (+0.1 ± 1.3). **A small gain
on the programs at hand says nothing of the loss on another,** and the other winners deserve the same
suspicion.

`keep` proved it within the hour. It gave up a region's slots after one trip in vain, and a test program
that reads its memory twice for each time that it writes then paged out 3.7 GiB instead of 1.7. Now that
takes two such trips in a row, or four if the slots have once been of use, and it is back at 1.7. The figures
above, and the README's, are from before that change.

## Fronts

Python's arenas, and G1's young regions, lie in descending order and are each filled upwards. A
walk over them skips objects of other sizes. No stream follows that, and it took 55 faults a region.
A *front* followed it by whole regions: after two neighbours had been used all over, it fetched the
next but for sixteen markers, and moved on when one was hit.

| | overall | the best | the worst |
|---|---|---|---|
| As described | +4.5 | a plain walk over a Python heap: 9.1 s for 11.1 | `records` was cut off at 20 times its own time |
| Four regions in order as proof, and again after every six | +2.8 | `go`: -4.6 ± 3 | `records`: +20 |

**A marker proves that the program has arrived, not that it uses the region.** A walk that touches one
page in a hundred hits the markers as surely as one that touches all, and `records` paged in 106 GiB
instead of 5. Fronts were removed; they are in commit 7e78a67.

## No gain, or a loss

| what | switches, and time |
|---|---|
| More read-ahead | `wide` (8 threads) +2.0; `ramp` +1.1; `with32` +1.8; `margin` (fetch whole sooner) +2.2; `block` +0.1 |
| Less still | `steady16` +0.2, then +2.6; `with4` +2.0; `creep` +1.1; `margin12` +0.7; `slowramp` +0.5; `near` -0.5, then +1.5; `narrow` -0.5; `undone2` -0.6, then 0.0 |
| A waiting thread's server installs the queued batch itself | `help` +1.8 |
| Scheduling | `nice` +0.8; `slice` +0.5; `batch` +0.9; `hsleep` +0.5; `noyield` +0.5; `noway` -0.2; `eager` +0.2; `idle` +0.7; `ttas` +0.6 |
| The donor | `both` (read both copies) -0.1; `pump` (shorter turns) +0.6 |
| Victims | `clean` (the bonus for all) +0.5; `dear` +1.9; `cheap` -0.5, then +1.4; `cool` +0.6; `jitter` +0.3; `spare` +0.4; `sparemore` +0.8; `band` +0.5 |
| Within one error of nothing | `fewsamples`, `moresamples`, `msample`, `young`, `spans`, `reach`, `lately`, `noblock`, `table`, `clean3` |

Read-ahead and the evictors had spent as long waiting for a core as running, so we expected much of
the scheduling row. Priority did cut that wait by a third. The jobs were no faster.

## Why `hotset` has two speeds

It takes either about 340,000 faults or about 680,000, and we had suspected the policy. Plots of a
run of each kind show some 125,000 in the twelve phases of both. All the rest come as Perl exits, and
frees the hash in the order of its buckets, which takes twice as long in the slow run.
So most of that benchmark's time is a uniformly random walk, not a moving hot set.
