# Which evidence to believe when choosing a victim

Once every page could keep its slot, evicting a clean region cost less than half of what a dirty one does, and no time on the donors' disks. But the policy went
on picking the oldest region, which had never been out and was therefore dirty. Without accessed bits, "old" only means that we know nothing.

GiB paged in / paged out, at 20% over, on 8-core EPYC virtual machines:

| | `duckdb` | `dask` | `polars` | `xgboost` | `lucene` | `h2` |
|---|---|---|---|---|---|---|
| By age (3d6e3a9) | 4.9 / 3.2 | 5.7 / 3.3 | 4.0 / 2.7 | 1.7 / 1.4 | 3.5 / 3.7 | 11.9 / 9.7 |
| Clean regions count ninefold | 5.5 / 1.9 | 5.7 / 2.1 | 4.5 / 2.2 | 5.0 / 1.4 | 8.3 / 4.1 | 25.0 / 9.1 |
| By what such evictions have lately cost | 5.2 / 2.4 | 5.9 / 2.3 | 4.8 / 2.0 | 1.5 / 1.3 | 4.2 / 3.7 | 12.2 / 9.4 |
| and a sample for each eviction | 5.3 / 2.4 | 5.8 / 2.0 | 4.3 / 1.8 | 1.5 / 1.5 | 3.3 / 3.2 | 11.0 / 8.6 |
| and two; page-outs dearer while faults wait; [probes](read-ahead.md) (**chosen**) | 4.7 / 1.8 | 5.2 / 1.6 | 4.4 / 1.6 | 1.5 / 1.3 | 3.7 / 3.2 | 10.4 / 6.8, 12.0 / 8.4 |

No fixed preference suits both kinds of program. In DuckDB all old memory is scanned every two seconds, so the clean region is the better victim. In `xgboost` some is never
used again, and must be found by trying. So each eviction is now filed under the evidence on which it was chosen (never evicted, long idle, long absent last time, behind a scan,
or a quiet sample), and what that kind of evidence promises is capped by how long such pages have lately stayed out. A region's merit is that time over the cost of the
round trip, in which its own faults for each page and its share of dirty pages count. "Lately" is measured in pages evicted, so nothing depends on how long a job runs.

| also tried | |
|---|---|
| No cap | `duckdb` paged out 2.6 GiB instead of 2.1, `lucene` 4.1 instead of 3.4, and `go` took 184,000 faults instead of 132,000. |
| Ignoring the last absence | `h2` 17.2 GiB in instead of 11.4, `go` 212,000 faults; `lucene` and `polars` a little better. |
| Four samples for each eviction | No better. |
| The whole kind's faults for each page, rather than the region's own | `go` evicted its randomly read heap as readily as its allocation area, and took 147,000 to 180,000 faults. |

Spreading a scan's victims among its threads, which [gained `matmul` 4%](replacement.md#spreading-a-scans-misses), was deleted with the old ranking.

**`h2` is not solved.** Its collector walks the whole heap, and its queries read the old generation at random, so it moves nearly as much as before.

## At full size

[The bound](bound.md#the-engines-at-full-size) is far below the pager, so the choice was attacked again. GiB in / out / thousands of faults, at 20% over, in single runs on 8-core EPYC
virtual machines:

| | `duckdb` | `lucene` | `polars` | `dask` | `faiss` | `go` |
|---|---|---|---|---|---|---|
| As it is | 5.0 / 1.9 / 46 | 3.7 / 3.3 / 33 | 5.8 / 2.3 / 16, 4.6 / 1.7 / 11 | 4.8 / 1.8 / 12 | 13.9 / 3.4 / 41 | 2.9 / 2.5 / 104 |
| Regions at random | 5.4 / 4.5 / 58 | 6.2 / 6.4 / 56 | 5.5 / 4.7 / 16 | 5.1 / 3.7 / 17 | 28.1 / 5.0 / 70 | 3.7 / 3.5 / 208 |
| A fault counted as 200 µs, not 60 | 4.6 / 2.1 / 41 | 4.4 / 3.5 / 37 | 4.6 / 1.9 / 11 | 4.5 / 1.8 / 11 | 14.0 / 3.6 / 43 | 3.6 / 3.3 / 132 |
| A reserve of 1/128 of the limit, not 1/64 | 4.7 / 1.8 / 43 | 3.7 / 3.3 / 32 | 4.2 / 1.6 / 11 | 3.7 / 1.5 / 11 | 12.8 / 3.3 / 42 | |

The last two rows had other small changes too. The dearer fault also gave `h2` a fifth fewer faults and an eighth more page-outs. **The smaller reserve saves up to a fifth of the
bytes, and was not taken:** it is what stands between a burst and the OOM killer.

Replays of six engines' traces tried a dozen more: sparing all pages of a small fetch, sparing them for longer, four times as many samples or a quarter, no jitter, ignoring the last absence,
and free page-outs. None gained more than an eighth on one engine without losing on another. On `memcached` none changed the faults by more than 9%. The best tenth of its
regions cost 0.15 faults for each page evicted, and the worst 0.63, but the only way to learn which is which is to pay those faults.
