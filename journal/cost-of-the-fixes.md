# What the correctness fixes cost

**From b583d3d to f47857c or 50825bd, the mean slowdown of six engines at 20% over their limit went from 1.41 to 1.65.** Their seconds
under the limit rose by 7%, and the pager's CPU from 20 to 30% of the job's. The runs were noisy, so these sizes are rough.
[That comparison](#six-engines-b583d3d--f47857c-and-50825bd) is the newest. Before it, three batches of fixes were timed on two engines.

## The first fixes: b583d3d → c72beb3

Between b583d3d and c72beb3 came page-table markers, donors that acknowledge only what their disk has, tags on payloads,
and most of the other fixes in `bug-*.md`. Two engines were timed on both commits, at 20% over their limit.

**DuckDB takes about a quarter longer under the limit. For memcached, no change in time can be seen.** Donors write 11 to 15%
more to their disks. All twelve runs under the limit ended with the same output as their unconstrained run.

| medians, b583d3d → c72beb3 | seconds under the limit | slowdown | CPU: pager | donors | GiB to donors' disks |
|---|---|---|---|---|---|
| duckdb | 30.4 → 37.9 | 1.45 → 1.75 | 24% → 35% | 8% → 10% | 4.03 → 4.63 |
| memcached | 47.6 → 46.7 | 1.70 → 1.69 | 72% → 82% | 59% → 69% | 6.56 → 7.28 |

CPU is a share of the job's own when unconstrained. DuckDB's fastest run after the fixes (37.0 s) was slower than its slowest
before (32.8 s), with about as many faults and bytes paged. Three runs give the size only roughly: pair by pair it was 13, 25
and 46% more time. memcached's ranges overlap, in time and in CPU shares, and its unconstrained time itself went from 24.6 to 32.6 s.

### Each run

The commits took turns, the older first, on a 32-core EPYC virtual machine (Linux 6.18, cgroup v1) that ran nothing else,
though its host had other tenants. There were two copies, 10 µs on each round trip and no local loan, and all donors shared one disk.
DuckDB had 6.48 GiB in a limit of 5.40, and memcached 5.30 in 4.42. No run was left out.

| | commit | slowdown | seconds | unconstrained | CPU: pager | donors | GiB in | out | donors' disks | faults | µs p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| duckdb 1 | b583d3d | 1.58 | 32.8 | 20.7 | 26% | 16% | 5.73 | 2.41 | 4.38 | 54,074 | 201 | 2,228 |
| | c72beb3 | 1.75 | 37.0 | 21.1 | 35% | 10% | 5.72 | 2.41 | 4.83 | 52,982 | 197 | 1,835 |
| duckdb 2 | b583d3d | 1.45 | 30.4 | 21.0 | 23% | 7% | 5.25 | 2.12 | 4.03 | 48,733 | 188 | 2,163 |
| | c72beb3 | 1.68 | 37.9 | 22.6 | 33% | 10% | 5.92 | 2.31 | 4.63 | 55,118 | 201 | 1,868 |
| duckdb 3 | b583d3d | 1.45 | 30.1 | 20.7 | 24% | 8% | 5.85 | 2.35 | 3.98 | 54,447 | 180 | 2,032 |
| | c72beb3 | 2.07 | 43.8 | 21.1 | 40% | 11% | 5.51 | 2.16 | 4.32 | 50,474 | 233 | 1,868 |
| memcached 1 | b583d3d | 1.63 | 45.5 | 27.9 | 69% | 60% | 2.80 | 3.34 | 6.78 | 453,797 | 66 | 336 |
| | c72beb3 | 1.69 | 46.7 | 27.7 | 82% | 69% | 3.04 | 3.51 | 7.22 | 484,707 | 68 | 393 |
| memcached 2 | b583d3d | 1.77 | 48.6 | 27.5 | 74% | 57% | 2.89 | 3.37 | 6.56 | 462,638 | 68 | 459 |
| | c72beb3 | 1.89 | 46.4 | 24.6 | 91% | 75% | 2.96 | 3.49 | 7.28 | 473,668 | 68 | 393 |
| memcached 3 | b583d3d | 1.70 | 47.6 | 27.9 | 72% | 59% | 2.77 | 3.26 | 6.35 | 446,675 | 68 | 352 |
| | c72beb3 | 1.46 | 47.8 | 32.6 | 70% | 58% | 3.01 | 3.50 | 7.30 | 484,439 | 66 | 385 |

## The later fixes: 233727e → f181815

The same command, in the same order, on the same kind of machine. No run failed or was left out.

**memcached is slower: by 3% in seconds under the limit, while its slowdown went from 1.68 to 1.97. For DuckDB, these runs
are too noisy to show a change.**

| | commit | slowdown | seconds | unconstrained | CPU: pager | donors | GiB in | out | donors' disks | faults | µs p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| duckdb 1 | 233727e | 1.99 | 57.7 | 29.0 | 35% | 10% | 5.39 | 1.91 | 3.83 | 48,991 | 270 | 4,129 |
| | f181815 | 1.83 | 36.4 | 19.9 | 33% | 11% | 5.28 | 2.41 | 4.83 | 47,870 | 201 | 2,359 |
| duckdb 2 | 233727e | 1.85 | 47.9 | 25.9 | 35% | 9% | 5.88 | 2.17 | 4.35 | 54,856 | 246 | 2,032 |
| | f181815 | 2.14 | 38.9 | 18.2 | 38% | 11% | 5.25 | 2.15 | 4.30 | 48,232 | 205 | 2,425 |
| duckdb 3 | 233727e | 2.00 | 36.8 | 18.4 | 38% | 11% | 5.61 | 2.08 | 4.16 | 52,798 | 193 | 1,704 |
| | f181815 | 2.04 | 38.4 | 18.8 | 37% | 11% | 5.59 | 2.20 | 4.39 | 52,042 | 197 | 2,064 |
| memcached 1 | 233727e | 1.40 | 44.2 | 31.5 | 70% | 67% | 2.99 | 3.52 | 7.32 | 473,682 | 63 | 385 |
| | f181815 | 2.11 | 55.8 | 26.4 | 96% | 73% | 2.98 | 3.47 | 7.28 | 474,241 | 76 | 770 |
| memcached 2 | 233727e | 1.69 | 48.0 | 28.4 | 81% | 66% | 3.01 | 3.48 | 7.25 | 478,078 | 70 | 410 |
| | f181815 | 1.96 | 48.7 | 24.8 | 97% | 79% | 3.06 | 3.52 | 7.33 | 482,516 | 74 | 434 |
| memcached 3 | 233727e | 1.68 | 47.2 | 28.1 | 79% | 66% | 2.97 | 3.44 | 7.15 | 475,752 | 68 | 393 |
| | f181815 | 1.97 | 48.1 | 24.4 | 96% | 76% | 3.02 | 3.48 | 7.19 | 482,030 | 72 | 426 |

DuckDB's seconds were not kept; here they are its slowdown times its unconstrained time.

- The host was busy at first. Over the six turns, in order, the machine's CPUs waited 112, 22, 13, 1.1, 0.7 and 0.3 s for
  the host's. The third pair is the only one with both turns quiet.
- DuckDB's median fell from 47.9 to 38.4 s, but that is no gain: the older commit's two slow runs were slow unconstrained too.
  Its median slowdown went from 1.99 to 2.04, and the quiet pair took 4% more time.
- memcached took 26, 1 and 2% more time, pair by pair, and its median went from 47.2 to 48.7 s. Its median fault went from
  68 to 74 µs, and the pager's CPU from 79 to 96%. In none of these do the ranges overlap, though in seconds only just.
- Most of the rise in memcached's slowdown and CPU shares comes from what they are divided by: unconstrained, it took 13 to
  16% less time on the newer commit in every pair. Why is not known. So the cost may be as little as 2%, or as much as the
  17% by which the slowdown rose.

## 7fd321d → bf24070

The same command again; only times were kept. DuckDB was slower in every pair. For memcached no change can be seen.

| three runs each | seconds under the limit | slowdown |
|---|---|---|
| duckdb, 7fd321d | 38.6 36.7 36.9 | 2.05 1.87 1.95 |
| duckdb, bf24070 | 38.7 41.6 40.1 | 2.05 1.98 2.05 |
| memcached, 7fd321d | 53.8 46.9 47.6 | 1.77 1.79 1.75 |
| memcached, bf24070 | 46.5 49.4 50.0 | 1.61 1.76 1.82 |

## Six engines: b583d3d → f47857c and 50825bd

The same settings, the older commit first, on 32-core EPYC virtual machines (Linux 6.18). `duckdb`, `lucene`, `polars` and `dask`
ran on one, against f47857c. `xgboost` and `h2` then ran on a fresh one, against 50825bd, which has a few more fixes.
There was no time for `memcached`. None of the 36 runs failed or was left out, and every output was checked.

| medians, old → new | slowdown | seconds under the limit | unconstrained | CPU: pager | donors | GiB to donors' disks |
|---|---|---|---|---|---|---|
| duckdb | 1.65 → 2.07 | 46.6 → 45.6 | 31.2 → 24.6 | 27% → 35% | 8% → 10% | 4.22 → 4.73 |
| lucene | 1.87 → 2.07 | 61.8 → 68.5 | 33.1 → 37.5 | 34% → 45% | 16% → 18% | 15.61 → 14.12 |
| polars | 1.16 → 1.47 | 32.6 → 42.8 | 29.9 → 25.6 | 18% → 27% | 6% → 8% | 3.36 → 3.33 |
| dask | 1.12 → 1.24 | 41.5 → 40.4 | 39.3 → 32.6 | 17% → 25% | 5% → 7% | 3.30 → 3.64 |
| xgboost | 1.17 → 1.17 | 23.3 → 22.7 | 19.9 → 21.1 | 6% → 9% | 3% → 4% | 2.40 → 2.43 |
| h2 | 1.67 → 2.19 | 40.1 → 45.4 | 23.5 → 20.3 | 42% → 73% | 26% → 48% | 14.34 → 20.88 |
| **geometric mean** | 1.41 → 1.65 | 39.2 → 42.1 | 28.8 → 26.3 | 20% → 30% | 8% → 11% | 5.41 → 5.87 |

- The pager's share of CPU was higher after the fixes in all 18 pairs.
- The ranges of the slowdown do not overlap for `duckdb` and `polars`. For the other four they do. In seconds, they overlap for all six.
- The mean slowdown rose by 17%, but the seconds under the limit by only 7%: the newer commits' unconstrained runs took 9% less time.
- The first machine's host was busy at times. Over its six turns, in order, its CPUs waited 143, 26, 3, 111, 5 and 0.7 s for the
  host's. Unconstrained, `duckdb` took from 19 to 34 s, and one slowdown of `dask` came out below 1.
  The second machine's CPUs waited 1.4 s at most.
- `h2` paged more in every pair: its median went from 11.9 to 14.3 GiB in, and from 311,000 to 469,000 faults. Why is not known.
  For `xgboost` no change in time can be seen.

| | commit | slowdown | seconds | unconstrained | CPU: pager | donors | GiB in | out | donors' disks | faults | µs p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| duckdb 1 | b583d3d | 1.79 | 60.8 | 34.0 | 27% | 13% | 4.98 | 2.29 | 4.43 | 44,583 | 541 | 4,981 |
| | f47857c | 1.86 | 45.6 | 24.6 | 34% | 10% | 5.44 | 2.36 | 4.73 | 50,730 | 238 | 2,753 |
| duckdb 2 | b583d3d | 1.65 | 38.2 | 23.1 | 27% | 8% | 5.36 | 2.17 | 4.22 | 52,080 | 233 | 2,294 |
| | f47857c | 2.07 | 59.4 | 28.7 | 35% | 9% | 5.12 | 2.12 | 4.24 | 45,845 | 319 | 3,342 |
| duckdb 3 | b583d3d | 1.49 | 46.6 | 31.2 | 24% | 7% | 5.90 | 2.24 | 4.17 | 55,525 | 279 | 2,490 |
| | f47857c | 2.13 | 40.9 | 19.2 | 40% | 12% | 5.70 | 2.37 | 4.75 | 52,729 | 205 | 2,359 |
| lucene 1 | b583d3d | 1.86 | 76.1 | 40.9 | 28% | 14% | 13.15 | 6.89 | 13.47 | 105,405 | 557 | 3,539 |
| | f47857c | 1.76 | 68.5 | 38.8 | 36% | 15% | 14.90 | 6.77 | 13.97 | 125,210 | 483 | 3,670 |
| lucene 2 | b583d3d | 2.00 | 60.9 | 30.4 | 36% | 18% | 17.84 | 9.23 | 17.45 | 141,333 | 352 | 1,868 |
| | f47857c | 2.20 | 82.3 | 37.5 | 45% | 18% | 15.72 | 6.74 | 14.12 | 146,134 | 557 | 4,325 |
| lucene 3 | b583d3d | 1.87 | 61.8 | 33.1 | 34% | 16% | 16.06 | 8.21 | 15.61 | 133,579 | 360 | 1,802 |
| | f47857c | 2.07 | 51.9 | 25.0 | 47% | 24% | 18.06 | 7.35 | 15.53 | 161,188 | 311 | 2,556 |
| polars 1 | b583d3d | 1.16 | 39.5 | 34.0 | 18% | 6% | 4.89 | 1.96 | 3.53 | 10,051 | 573 | 3,342 |
| | f47857c | 1.67 | 42.8 | 25.6 | 27% | 8% | 4.01 | 1.48 | 2.96 | 8,234 | 467 | 3,408 |
| polars 2 | b583d3d | 1.27 | 32.2 | 25.4 | 18% | 6% | 4.50 | 1.72 | 3.18 | 9,566 | 442 | 3,211 |
| | f47857c | 1.37 | 44.4 | 32.4 | 23% | 7% | 4.39 | 1.66 | 3.33 | 9,590 | 541 | 3,670 |
| polars 3 | b583d3d | 1.09 | 32.6 | 29.9 | 17% | 5% | 4.69 | 1.84 | 3.36 | 9,883 | 434 | 2,818 |
| | f47857c | 1.47 | 31.9 | 21.7 | 28% | 9% | 4.69 | 1.83 | 3.66 | 10,787 | 360 | 2,425 |
| dask 1 | b583d3d | 1.12 | 43.9 | 39.3 | 18% | 7% | 6.09 | 1.85 | 3.43 | 15,976 | 336 | 2,884 |
| | f47857c | 1.24 | 40.4 | 32.6 | 25% | 7% | 5.09 | 1.82 | 3.64 | 12,131 | 352 | 3,080 |
| dask 2 | b583d3d | 1.24 | 41.5 | 33.3 | 17% | 5% | 4.11 | 1.69 | 2.96 | 11,277 | 336 | 2,818 |
| | f47857c | 1.25 | 51.4 | 41.2 | 24% | 7% | 6.17 | 1.96 | 3.92 | 15,275 | 393 | 3,015 |
| dask 3 | b583d3d | 0.94 | 37.9 | 40.5 | 13% | 4% | 5.04 | 1.75 | 3.30 | 13,897 | 270 | 2,753 |
| | f47857c | 1.22 | 34.7 | 28.3 | 25% | 7% | 5.41 | 1.79 | 3.58 | 12,418 | 303 | 2,949 |
| xgboost 1 | b583d3d | 1.05 | 24.6 | 23.5 | 6% | 8% | 1.79 | 1.41 | 2.65 | 3,963 | 336 | 4,588 |
| | 50825bd | 1.18 | 22.4 | 19.1 | 9% | 5% | 1.77 | 1.22 | 2.45 | 4,227 | 328 | 5,112 |
| xgboost 2 | b583d3d | 1.17 | 23.3 | 19.9 | 6% | 3% | 1.55 | 1.32 | 2.40 | 3,722 | 303 | 3,015 |
| | 50825bd | 1.17 | 24.6 | 21.1 | 9% | 4% | 1.69 | 1.21 | 2.43 | 3,627 | 377 | 6,291 |
| xgboost 3 | b583d3d | 1.18 | 22.4 | 18.9 | 7% | 3% | 1.65 | 1.45 | 2.38 | 3,853 | 303 | 2,818 |
| | 50825bd | 1.06 | 22.7 | 21.5 | 8% | 4% | 1.65 | 1.18 | 2.36 | 4,071 | 344 | 4,063 |
| h2 1 | b583d3d | 2.00 | 47.1 | 23.5 | 52% | 48% | 12.69 | 8.28 | 16.56 | 387,946 | 115 | 1,278 |
| | 50825bd | 2.19 | 43.1 | 19.7 | 72% | 45% | 13.84 | 9.00 | 19.61 | 439,544 | 104 | 1,311 |
| h2 2 | b583d3d | 1.67 | 34.7 | 20.8 | 38% | 23% | 8.73 | 6.31 | 12.14 | 269,177 | 92 | 934 |
| | 50825bd | 1.95 | 45.4 | 23.3 | 73% | 48% | 14.33 | 9.49 | 20.88 | 468,599 | 113 | 1,409 |
| h2 3 | b583d3d | 1.67 | 40.1 | 24.0 | 42% | 26% | 11.90 | 7.33 | 14.34 | 311,067 | 104 | 983 |
| | 50825bd | 2.52 | 51.0 | 20.3 | 96% | 62% | 17.75 | 11.17 | 24.84 | 568,072 | 109 | 1,376 |

## The swap engine since ac820ce

`python3 -m bench.jobs duckdb matmul graph --percent 35 --seed 270109 --engine swap`, old and new in turn, on a quiet 32-core virtual machine with Linux 6.18 and loop devices. These are slowdowns, and every output was right.

| | ac820ce | 30db7ffd |
|---|---|---|
| DuckDB | 1.20 1.28 1.39 | 1.71 1.54 1.60 |
| `matmul` | 4.79 5.00 4.96 | 8.40 8.50 7.91 |
| `graph` | 3.08 2.87 2.19 | 4.13 3.34 4.01 |

The new code was slower in every run, and used half as much processor time again. Most of `matmul`'s loss comes with one commit, ad512326, which merges no requests on loop devices ([bug 363](bug-363-merged-reads.md)):
4.99, 5.30 and 5.15 before it, and 8.56, 7.31 and 7.68 with it; the first of those had a busy host. The rest may be the bound on reading ahead ([bug 1201](bug-1201-a-stranded-scan-stops-other-jobs.md)).
Real hosts use ublk or NBD, which merge nothing either, and were timed only in guests.

The seven engines, by `python3 -m bench.jobs engine --percent 28 --seed 270112 --engine swap`, old and new in turn. Every output was right.

| | ac820ce | 1491fa74 |
|---|---|---|
| DuckDB | 1.21 1.46 1.26 | 1.28 1.55 1.69 |
| Lucene | 1.68 1.27 2.60 | 2.90 2.10 1.01 |
| Polars | 1.52 1.72 1.66 | 5.00 1.99 2.33 |
| Dask | 1.39 1.31 2.07 | 1.60 1.80 1.44 |
| XGBoost | 1.45 1.57 1.45 | 1.55 1.47 1.58 |
| H2 | 1.84 1.43 1.59 | 2.85 3.22 2.70 |
| memcached | 1.97 1.58 2.53 | 2.24 1.92 1.87 |
| **geometric mean** | **1.56 1.47 1.82** | **2.25 1.95 1.73** |
| seconds that the machine's processors waited for its host | 1 93 38 | 679 201 21 |

The host was busier for the new code's first two runs, so the gap is probably overstated. On seed 270110, ac820ce had 1.75, 1.63 and 1.45, and 7c224621 had 2.29, 1.79 and 1.73; there the first pair had a busy host.

## To repeat it

As root, in about 16 minutes. `bench/` is the same in both commits. For the later fixes, put in 233727e and f181815.
For the six engines, put in their names and commits, and allow about 50 minutes.

```sh
git worktree add --detach ../before b583d3d
git worktree add --detach ../after c72beb3
for round in 1 2 3; do
  for tree in before after; do
    make -C ../$tree bench OPTIONS="duckdb memcached --overrun 1.2 --seed 8209 --patience 5"
  done
done
```

## Not measured

- Which of the pager's fixes costs what. Only sums were timed, and nothing was profiled.
- The fixes between the batches, on their own. The comparisons ran at different times, so their figures cannot be chained.
- The fixes after 50825bd, and for four of the six engines those after f47857c.
- `memcached` after bf24070, so there is no new mean of all seven engines. Nor the other engines, or the small programs.
- Programs that fork, discard or share memory a lot; other overruns; 4+2 and three copies; local loans; the device.
- Slow disks and real networks. A virtual machine's disk is often cached by its host, which would flatter donors that wait for theirs.
- cgroup v2, and the time that a start, a reclaim or a repair takes.
