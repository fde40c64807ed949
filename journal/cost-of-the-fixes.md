# What the correctness fixes cost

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

## Each run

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

## To repeat it

As root, in about 16 minutes. `bench/` is the same in both commits. For the later fixes, put in 233727e and f181815.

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

- Which fix costs what. Only the two sums were timed, and nothing was profiled.
- The fixes between c72beb3 and 233727e, which touch the pager, the donor, the volume and the protocol. The two
  comparisons ran at different times, so their figures cannot be chained.
- The fixes after f181815, which touch the pager, the agent and the volume.
- The other five engines of the README, so there is no new geometric mean. Nor the small programs.
- Programs that fork, discard or share memory a lot; other overruns; 4+2 and three copies; local loans; the device.
- Slow disks and real networks. A virtual machine's disk is often cached by its host, which would flatter donors that wait for theirs.
- cgroup v2, and the time that a start, a reclaim or a repair takes.
