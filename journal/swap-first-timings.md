# The swap engine's first timings

The main job first ran end to end on the kernel's swap at **8f46584**. These runs are of 5ea2734 and 730acfe, which follow one another, on a quiet
32-core EPYC virtual machine with Linux 6.18, cgroup v1 and the loop transport; two copies, 10 µs, 20% over, no zswap.

```sh
python3 -m bench.jobs duckdb polars lucene h2 --engine swap --percent 35 --reuse --seed 4177
```

The five settings took turns, and each differs from the first in one thing. All 64 outputs were right. Every slowdown is against one
unconstrained run of that engine (5.7, 12.2, 9.5 and 8.9 s, peaks of 2.4 to 4.1 GiB), so the rows compare better than the figures stand alone.

| | DuckDB | Lucene | Polars | H2 | geometric mean |
|---|---|---|---|---|---|
| swap, as it is | 1.42 1.85* 1.42 1.37 | 2.33 3.34* 2.00 1.42 | 1.93 2.18* 1.85 1.96 | 3.24 1.76* 2.60 2.40 | **2.13 2.21* 1.92 1.74** |
| the pager | 1.85 1.70 1.84 | 1.75 1.63 1.51 | 1.32 1.43 1.43 | 1.74 2.05 2.19 | **1.65 1.69 1.72** |
| `swap_areas = 1` | 1.32 1.35 1.54 | 1.94 1.52 1.76 | 1.85 1.86 1.91 | 3.34 2.57 3.51 | 1.99 1.77 2.06 |
| `vm.page-cluster = 5` | 1.58* 1.51 1.51 | 2.34* 1.60 2.11 | 1.78* 1.73 1.72 | 4.30* 2.82 3.70 | 2.31* 1.85 2.12 |
| 64 KiB huge pages, always | 1.49 1.34 1.34 | 2.09 1.17 1.59 | 1.90 1.85 1.63 | 1.46 2.02 1.91 | 1.71 1.56 1.60 |

\* The machine's processors waited over a minute for their host in these rounds.

- **Swap is about 20% behind the pager,** by the medians of the means. It pages in less than the pager, but with up to eleven times the faults: nothing reads ahead but the kernel.
- **64 KiB pages are the only clear gain.** The unconstrained run did not have them, so a part of it is not paging's. They are not turned on.
- **One area costs less and is no slower.** For Polars, server and adviser took 58 to 65% of the job's processor time, against 79 to 98% with four, and donors 31 to 34% against 52 to 55%.
  Four stay the default for now, because one thread writes only [420 MiB/s](block-speed.md). Polling that four threads do at once is the likely cost.
- **A larger `page-cluster`** cut Polars's faults to a third, and its time by a tenth, and slowed H2. One value for a host will not do.
- Lucene and H2 vary twofold from run to run under swap, and so does what they page in. Three runs cannot show a small gain on them.

## With a donor killed

On the same kind of machine, `--kill-donor --percent 20 --seed 90817`, once each: the pager at 328db8f and swap at d4099dc. All 14 outputs were right.

| | DuckDB | Polars | Dask | Lucene | XGBoost | H2 | memcached |
|---|---|---|---|---|---|---|---|
| the pager | 1.95 | 1.76 | 1.90 | 1.64 | 1.26 | ended before the kill | 2.12 |
| swap | 1.56 | 2.02 | 2.31 | ended before the kill | 2.02 | 3.09 | 2.21 |
