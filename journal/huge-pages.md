# Whole regions as huge pages: built, measured and removed

The pager breaks huge pages up. First touches and page-ins are copied in 4 KiB at a time, and a move
into staging splits one. We expected much from keeping them whole. It saved up to a quarter of the
pager's CPU time and, `graph` at twice the limit apart, none of the programs', so its 900 lines went
again. They are in commit 1baec42, where `NOCONVOY=1` turns the way in off.

## Why it looked good

Microseconds for 2 MiB to go out and come in, in a microbenchmark with no network:

| | EPYC | Xeon |
|---|---|---|
| Small pages, as the pager does it | 1,459 | 1,202 |
| One huge page, moved through places that have no page table | 299 | 657 |
| The same into a place that has one, which splits it | 1,643 | 1,555 |
| Small pages, the evicted ones reused for those that come in | 618 | 934 |

## What was built

- **Docks:** areas of the helper's that have no page table. A huge page left through one, whole.
- **Convoys:** a proven stream claimed a whole missing region, of zeros or of pages that were out. Its
  batches were written into a huge page in a dock, and the helper moved that into place.
- A stream's marker cannot be a hole in a huge page, so a convoy **waited in its dock** for its fault.
- **Spare frames:** an evicted huge page was kept for the next convoy. Clearing a new one had averaged
  280 to 770 µs, most of that in waits of over 2 ms, probably for the virtual machine's host. Spares
  did away with nine tenths of the clearing.

It worked. Half to nine tenths of the page-ins of `matmul`, `graph` and `columns` came whole. Every
hazard and the model passed under a 256 MiB limit, and two hazards made for it were also run on Linux
6.12, and passed.

## What it gave

With convoys and without, in turn, on 8-core EPYC virtual machines whose speed wandered by a third
between pairs. Both sides evict huge pages whole.

| | seconds with | without | pager's CPU with | without |
|---|---|---|---|---|
| matmul, 20% over | 22.0, 24.7 | 17.4, 24.3 | 32, 38 | 35, 50 |
| twice the limit | 43.6, 38.1 | 41.7, 35.1 | 88, 79 | 99, 88 |
| graph, 20% over | 17.3 | 17.4 | 10 | 11 |
| twice the limit | 17.4 | 20.3 | 21 | 25 |
| columns, 20% over | 23.9 | 21.9 | 26 | 26 |
| twice the limit | 22.8 | 24.1 | 38 | 45 |
| *At 60% size, 20% over:* | | | | |
| pandas | 16.4, 16.1 | 16.7, 16.6 | 3.3, 3.1 | 2.7, 2.8 |
| fft | 22.8, 23.6 | 24.0, 24.1 | 67, 67 | 70, 68 |
| *The same, with huge pages always on:* | | | | |
| sort | 8.6, 9.2 | 9.1, 9.4 | 2.9, 3.3 | 3.0, 3.2 |
| jvm | 21.3, 25.1 | 21.6, 24.8 | 50, 62 | 51, 61 |
| go | 17.0, 13.5 | 13.1, 12.2 | 38, 27 | 26, 23 |

A program written to favour it, random reads of a hot 600 MiB array beside 700 MiB of cold memory, was
slower: 17.9 and 18.5 s against 15.2 and 13.3, and at twice the limit 36.8 and 28.9 against 17.4
and 20.1, with five times the faults. We did not find out why.

## Why

- **The copy was not the bottleneck.** Fetching a region takes 3 to 4 ms of read-ahead's time, against
  1 to 2 ms to copy it in. During `matmul` the cores are idle for 27 to 39% of the time: a trace shows
  most misses in the slices of one or two of its threads, for which the others wait.
- **A marker's fault got slower.** It has to wait for the helper, which the evictors keep busy. With
  `matmul` a landing took 0.7 to 0.9 ms, of which the move was 0.06.
- **Docks count against the limit.** That is the likely reason why `matmul` paged in 3 to 6% more.
- **One lone fault makes a region small for good,** and so does a sample. Programs that fault at
  random never see a convoy.

| also tried, on matmul at 20% over | seconds | GiB in | GiB out |
|---|---|---|---|
| Convoys as above | 21.2 | 15.2 | 3.3 |
| Windows of 4,096 pages in place of 1,024 | 22.2 | 16.3 | 5.0 |
| The same without convoys | 24.0 | 17.8 | 6.4 |
| Eight read-ahead threads in place of four | 19.3 | 14.8 | 3.1 |
| The same without convoys | 18.1 | 13.9 | 2.1 |
| Four without convoys, in the same minutes | 18.1 | 13.8 | 2.1 |
| `MADV_COLLAPSE` before evicting a small region (commit 2a839ee): nine tenths came whole | 18.9 | 15.5 | 3.8 |

It may be worth another look on bare metal, where a huge page should be worth more to the program, or
once a fetch is much cheaper than it is over TCP.

## Huge pages for first touches alone

A second, smaller attempt left page-ins small. It halves the CPU time of a fill in a microbenchmark, but
no real program was clearly faster, so its 400 lines went again too. They are in the commit "Try giving
first touches the huge pages that the kernel would have".

On a write to an empty region, the fault's thread had the kernel make a huge page in an area of the
helper's, by writing one byte there, and the helper moved it into place under the rules of a copy. Its
hazards passed on Linux 7.3, and on 6.12 in an earlier form.

- **Whether the kernel would have given one** shows in the lack of a page table. `PAGEMAP_SCAN` does not
  tell that on Linux 7.3 for a mapping that can be write-protected. `UFFDIO_MOVE` from there onto a mapped
  page does: it fails with `ENOENT` if there is none, and with `EEXIST` if there is.
- **The kernel's rate is out of reach this way.** By its source, it clears a huge page before it reports
  the fault, and throws that away. Each region then needs two calls to the one helper, which the evictors
  want too.

`make bench-bulk`'s fill with huge pages, in two rounds on 16 busy cores. The kernel gave 50 and 43 GiB/s.

| | GiB/s | pager's CPU, µs a page |
|---|---|---|
| Small pages | 7.0, 6.6 | 2.6, 2.9 |
| The helper makes the page with `MADV_POPULATE_WRITE`, and four regions ahead get one | 6.5 | 1.7 |
| The fault's thread makes it, and four ahead | 10.0 | 1.1 |
| None ahead | 15.0, 5.7 | 0.7, 1.2 |
| The same, waiting 10 ms for room or the helper in place of 2 | 8.1 | 0.9 |

Real programs at 20% over, in turn. "Always" gives every anonymous mapping `MADV_HUGEPAGE`, through a
preloaded `mmap` and `glibc.malloc.hugetlb=1`. The load average was 25 to 110 on 32 cores, and the
largest figures go with the heaviest load. The earliest runs also filled regions ahead.

| seconds of CPU time | share that came huge | pager's, without | with | job's, without | with |
|---|---|---|---|---|---|
| dask | 40% | 29.5, 40.8 | 30.9, 29.5 | 116, 130 | 119, 112 |
| pandas | 98% | 1.9, 1.9, 2.2 | 2.0, 2.3, 1.9 | 13.5, 12.2, 12.4 | 12.5, 13.3, 12.3 |
| backprop | 70% | 4.5 | 4.8 | 31.9 | 31.1 |
| sort, always | all | 2.7, 2.3 | 1.9, 2.0 | 11.4, 11.5 | 11.8, 11.7 |
| duckdb, always | 45 to 70% | 43, 28, 21, 30 | 28, 27, 20, 23 | 131, 137, 132, 183 | 132, 147, 127, 147 |
| polars, always | 70% | 15, 19, 48 | 15, 18, 23 | 81, 114, 131 | 84, 110, 110 |

`polars` and `xgboost` as they come got next to no huge pages. With huge pages always on there may be a
gain for the pager, which only quiet cores could show. For `dask`, [leaving its temporaries to the
kernel](first-touches.md#mappings-that-live-for-a-moment) did far more.

## What evicting a huge page costs

Microseconds for 2 MiB on Linux 7.3, on a Xeon with three other threads of the process running:

| | the move | freeing it |
|---|---|---|
| Small pages | 40 to 49 | 85 |
| A huge page into a staging area, which splits it | 218 | 107 |
| The same to where there is no page table | 19 | 31 |

So moving it whole would save 0.28 ms. Of `dask`'s 4,200 batches, 1,100 took a whole huge page: 0.3 s of
the pager's 18. That was not built.
