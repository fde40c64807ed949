# The compressed tier

A throwaway had shown zswap, taken off the limit, to halve the time lost for three engines and to double it for two. So the tier had to size itself.

## The rule

Pages that shrink *r* times free 1 - 1/*r* of their room. To hold an overrun *E* in the tier alone, *E r* / (*r* - 1) must be out: twice as much at *r* = 2,
and four times at 1.3. So the tier takes pages only while those that are leaving shrink enough, and samples now and then when they do not.

| way to hold it back | |
|---|---|
| `max_pool_percent` | Steps of a hundredth of the host: 1.3 GB here. Kept as the bound for a dead agent, and to drain the pool. |
| `memory.zswap.max` | Cgroup v2 only, and a size: it cannot turn one run of pages away and take the next. Kept as each container's bound. |
| The module's `enabled`, switched by the adviser | **Chosen.** It acts at once on both versions, and stored pages stay readable. But it is the whole host's. |

## Measurements

A quiet 32-core EPYC virtual machine, Linux 6.18, cgroup v1, loop transport, two copies, 10 µs, 20% over, engines at 30% of their size, 64 KiB huge pages, LZO.
Settings took turns. Each slowdown is against one unconstrained run without huge pages. All 72 outputs were right, and no job was killed.

**Before read-ahead** (seed 5113), and before the tier waited for limits to fall:

| least compression | DuckDB | Polars | H2 |
|---|---|---|---|
| no tier | 1.54 1.81 1.41 | 1.50 1.44 2.08 | 2.38 2.11 1.50 |
| 2.8 | 1.29 1.39 1.29 | 1.51 1.46 2.01 | 2.17 1.58 1.68 |
| 1.8 | 1.11 1.35 1.29 | 1.36 1.40 1.66 | 1.85 2.03 2.29 |

Lucene is left out: its peak varied by a sixth, and four of its nine runs paged nothing. The pools of DuckDB and Polars shrank 2.3 to 2.5 times, and H2's 1.6 to 2.1, so 1.9 was taken.

**The last row is flattered.** Resident memory and pool together passed the limit by up to 135 MiB. The wrong guess was that writing a lower limit is enough. Cgroup v1 takes it only once
usage is under it, and a growing job keeps usage up. The tier now closes while limits are over 16 MiB behind, and the most seen since is 27 MiB.

**With that, and the first version of read-ahead** (seed 7219). The first three engines had no part in the tuning.

| | Dask | memcached | XGBoost | DuckDB | Polars | H2 | geometric mean of medians |
|---|---|---|---|---|---|---|---|
| no tier | 1.49 1.37 1.27 | 2.17 2.26 2.20 | 1.43 2.05 1.55 | 1.33 1.37 1.44 | 1.20 1.27 1.23 | 1.51 1.41 1.69 | **1.51** |
| tier | 1.32 1.40 1.33 | 2.19 2.49 2.29 | 1.42 1.93 1.48 | 1.38 1.45 1.40 | 1.26 1.22 1.33 | 1.41 1.54 1.33 | **1.50** |
| its largest pool, MiB | 88 | 13 | 18 | 52 | 90 | 44 | |

## Choice

**Off by default.** The sizing works, in that no engine's time doubles any more, but nothing is won. Donors were sent about as much with the tier as without:
the pages that it holds are made up for by those that its room pushes out.

Not tried: LZ4, which neither machine's kernel has for zswap; cgroup v2 at full speed; slower links; twice the limit; several containers at once.
