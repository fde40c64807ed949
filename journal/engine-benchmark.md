# A benchmark of real engines

## The problem

The benchmark's programs peaked near 1 GiB, most had one or two threads, and the pager was tuned on them.
The containers that Spillway is for hold about 7 GB and run engines with many threads. On those it
behaved differently: at 20% over the limit, DuckDB moved 10 GiB each way for an overrun of 1.1 GiB.
So `make bench` now leads with [seven engines](../bench/engines/README.md), and keeps two more aside.

## Decisions

- **Pairs, not a median of unconstrained runs.** On shared machines the unconstrained time drifts, and
  the earlier method once put `pandas` below 1. Each run now has its own unconstrained run just before
  it. That costs a run per contender. `--reuse` gives it up for tuning.
- **CPU as a share of the unconstrained job's.** Under a limit the job itself uses up to 35% more (the
  "job" column below), which would make the pager's share look smaller the worse it did.
- **Failures beside survivors.** One OOM kill used to hide a rival's other runs, and a run that we
  stopped was called hung. Both are now counted in words next to the mean of those that finished.
- **Engines are sized while unconstrained only,** until they spend most of the run above peak / 1.2.
  Polars first spent 32% there, with a slow load and brief peaks; it now loads in parallel and has wider
  rows. One RocksDB for all threads spent 12 to 25%, its peak being a compaction's; it now has a
  database for each thread. Lucene peaks at 3.7 GiB, and was left so, to compare with earlier figures.
- **Polars is 0.24.1.** From 0.26 its native module asks for Node.js 22, and npm silently leaves it out.

## Commit aa5b859

Single runs on 16 cores of a shared Xeon virtual machine (Linux 7.3, cgroup v1) whose other cores were
busy, with eight modelled hosts, two copies and 10 µs. `make bench OPTIONS="engine --reuse"` repeats it.

| at 20% over | slowdown | CPU: pager | donors | job | GiB in | out | unchanged | zero-filled | donors' disks | faults | µs p50 | p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| duckdb | 1.96 | 67% | 28% | 115% | 9.9 | 10.2 | 0.3 | 9.7 | 15.4 | 78,703 | 121 | 6,160 |
| lucene | 1.55 | 22% | 13% | 135% | 6.6 | 6.8 | 0.3 | 1.2 | 9.3 | 57,624 | 113 | 4,325 |
| polars | 1.35 | 30% | 16% | 105% | 5.0 | 5.2 | 0.5 | 7.0 | 9.5 | 15,301 | 131 | 6,685 |
| dask | 1.35 | 26% | 11% | 114% | 3.3 | 3.4 | 0.6 | 10.4 | 5.3 | 16,303 | 82 | 2,228 |
| xgboost | 1.25 | 7% | 7% | 109% | 1.3 | 1.3 | 0.7 | 1.7 | 2.0 | 3,733 | 127 | 6,947 |
| h2 | 1.72 | 44% | 23% | 132% | 9.2 | 9.8 | 0.5 | 1.2 | 14.4 | 288,203 | 58 | 1,737 |
| memcached | 1.51 | 63% | 41% | 127% | 3.8 | 4.6 | 0.0 | 1.1 | 7.8 | 427,561 | 45 | 254 |

The geometric mean is 1.51. DuckDB left to its own spilling was at 1.64 with its `memory_limit` at 80%
of the limit. At 90% it was OOM-killed.

## Bulk work

`make bench-bulk` sets Spillway beside four threads that share nothing and do only what moving a page
takes: 256 KiB requests with three in flight, AES-GCM, `UFFDIO_COPY`, `UFFDIO_MOVE` of 2 MiB and
`process_vm_readv`. They are a floor, not a design. No program faults, their fingerprint is a plain
sum, their stores have no disk, and no delay is added to their round trips. Spillway pages eight threads
over 6 GiB, of which half is resident. Same commit and machine:

| GiB/s, and CPU a page | bare workers | Spillway | the kernel, with no limit |
|---|---|---|---|
| fill with zeros, later discard | 8.2, 1.9 µs | 4.0, 5.5 µs | 11.3 |
| the same, with huge pages asked for | | 4.1, 5.4 µs | 47 |
| page in, and evict as much unchanged | 4.0, 3.8 µs | 1.4, 9.0 µs | |
| page in, and page out as much | 2.4, 6.4 µs | 0.64, 16.2 µs | |

One thread that faults at random gets 21,400 faults a second, and eight get 3.3 times that.

| at 20% over: the pager's µs a page, and thousands of pages a second | 1 GiB | 8 GiB | 32 GiB |
|---|---|---|---|
| page in, and evict as much unchanged | 9.1, 478 | 10.4, 413 | 10.7, 311 |
| page in, and page out as much | 12.7, 287 | 12.7, 244 | 13.6, 118 |
| random faults, eight threads | 81, 33 | 94, 40 | 108, 49 |
