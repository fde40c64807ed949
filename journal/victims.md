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
