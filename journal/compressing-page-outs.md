# Compressing page-outs: built, measured and removed

On `h2`, evictors spent 137 of their 171 s waiting for acknowledgements, which [wait for the donors' disks](slow-disks.md#what-has-to-be-written). Every stored
page must reach two disks, so only fewer bytes can help. And zram beat Spillway on several engines, so their pages must compress.

## How well they do

A quarter of the dirty pages that each engine evicted at 20% over, one page at a time, on a busy Xeon. Mean bytes left of 4,096 / µs to compress:

| | LZ4 | LZ4, acceleration 8 | zstd -1 |
|---|---|---|---|
| `duckdb` | 2,020 / 9.8 | 2,235 / 6.4 | 1,181 / 31 |
| `lucene` | 3,138 / 6.0 | 3,205 / 4.2 | 2,819 / 27 |
| `polars` | 2,340 / 14.8 | 2,590 / 11.1 | 1,368 / 43 |
| `dask` | 2,063 / 12.9 | 2,111 / 11.2 | 1,252 / 42 |
| `xgboost` | 2,346 / 21.1 | 2,836 / 15.9 | 1,267 / 48 |
| `h2` | 2,240 / 10.7 | 2,402 / 8.0 | 1,680 / 34 |
| `memcached` | 3,578 / 6.3 | 3,599 / 1.9 | 1,893 / 21 |

Decompressing takes 1 to 5 µs with LZ4, and 7 to 20 with zstd. A dirty page costs the pager 14 µs in all, so zstd was out.

## What was built

Commit 7677868, 260 lines. The volume stores whole pages, and was left alone. The pager laid a batch's compressed pages end to end in **packs**, which are
slots that hold no page of their own. A page lies in one pack or two, and a pack lives while any page in it does. Four pages of a batch are tried first, and
one that would not shrink by a quarter goes as it is.

That commit compresses only while another page-out is waiting for its acknowledgement, so that idle evictors do the work. **That was wrong:** too few
batches met the condition even on a slow disk, and the engines wrote a fifth less at best. The figures below are for compressing always.

## What it gave

In turn on 8-core EPYC virtual machines, shared by job, pager and donors, whose speed wandered by a third. Without → with, as the mean of one to three runs each.

| at 20% over | seconds | GiB to the donors' disks | pager's CPU, s | donors' |
|---|---|---|---|---|
| `duckdb` | 32.0 → 31.2 | 3.6 → 2.5 | 32 → 34 | 17 → 9 |
| `polars` | 29.4 → 30.5 | 3.4 → 2.4 | 22 → 28 | 15 → 11 |
| `dask` | 44.0 → 41.9 | 3.2 → 1.7 | 24 → 27 | 14 → 8 |
| `h2` | 63.2 → 69.4 | 14.3 → 9.7 | 63 → 95 | 55 → 49 |
| `jvm` | 25.1 → 24.4 | 6.1 → 2.9 | 52 → 58 | 26 → 20 |
| *The one disk capped at 400 MiB/s:* | | | | |
| `duckdb` | 37.3 → 34.7 | 4.3 → 2.3 | 41 → 38 | 18 → 10 |
| `polars` | 27.0 → 32.2 | 3.7 → 2.5 | 21 → 31 | 14 → 12 |
| `jvm` | 33.6 → 35.9 | 11.0 → 5.2 | 61 → 78 | 31 → 27 |

It takes a third to a half off the disks' bytes, and on the slow disk it halved the time that DuckDB's faults waited for room. **But no job was clearly
faster.** A page comes in two or three times for each time that it goes out, and each of those now waits for decompression. `h2` also faulted
half as often again; packs add to the pager's own records, which count inside the limit, but we did not prove that to be the cause.

It would also tell a donor how well a container's pages compress, which sealing now hides. So it went again. It is the first thing to try for a fleet
that is short of disk bandwidth or of idle memory rather than of time.
