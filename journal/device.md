# The device, and what a page costs

`make bench-device`, on a shared virtual machine with 32 cores, two copies, sealing on. Read the
figures as ratios within the run.

## A 4 KiB read against the floor

The floor is a TCP exchange between two processes that both poll, with the same delay. Medians of
five alternating runs:

| delay asked | raw TCP p50 | library p50 | delay seen | ratio, each run |
|---|---|---|---|---|
| 0 | 7.3 µs | 11.5 µs | | 1.59 1.64 1.61 1.58 1.53 |
| 5 µs | 12.5 | 16.9 | 5.4 | 1.35 1.35 1.35 1.42 1.42 |
| 10 µs | 17.9 | 22.5 | 11.0 | 1.29 1.26 1.26 1.26 1.29 |
| 20 µs | 27.6 | 32.3 | 20.7 | 1.17 1.22 1.17 1.26 1.15 |

The library adds about 4.5 µs whatever the delay. An earlier set of three runs scattered from 0.76 to
2.69, on both sides' account, which is why the benchmark alternates and prints every run.

## Through the library, with 10 µs

| | p50 µs | p99 µs | p99.9 µs | MiB/s |
|---|---|---|---|---|
| raw TCP exchange, and stream | 17.4 | 28.2 | 51.2 | 6,526 |
| read 4K | 23.6 | 41.0 | 88.1 | 159 |
| read 4K, 32 at once | 102 | 176 | 246 | 1,142 |
| read 256K, 8 at once | 868 | 1,344 | 1,573 | 2,201 |
| write 4K | 84 | 148 | 225 | 45 |
| write 4K, 32 at once | 225 | 328 | 434 | 549 |
| write 256K, 8 at once | 1,737 | 3,408 | 7,340 | 1,090 |

Thirty-two reads at once finish one every 3.4 µs, so the delay doesn't serialise them. A lone write is
slow because donors poll only for reads: nobody should be waiting for a page-out.

Metadata is 0.65% of the bytes stored. An idle agent uses 0.07% of a core, and an idle device 0.05%.

## Through NBD, by fio

nbdkit's memory plugin keeps one plain copy in its own process, with no network behind it.

| | device: p50 / p99 / p99.9 µs | MiB/s | nbdkit | MiB/s |
|---|---|---|---|---|
| read 4K | 67 / 112 / 183 | 56 | 75 / 142 / 224 | 49 |
| read 4K, 32 at once | 187 / 358 / 553 | 608 | 220 / 2,310 / 4,014 | 336 |
| read 256K, 8 at once | 1,909 / 3,129 / 8,454 | 1,017 | 750 / 3,523 / 8,847 | 2,430 |
| write 4K | 119 / 208 / 350 | 31 | 77 / 144 / 268 | 48 |
| write 4K, 32 at once | 317 / 518 / 709 | 375 | 338 / 553 / 733 | 361 |
| write 256K, 8 at once | 2,867 / 4,080 / 7,504 | 687 | 1,122 / 2,408 / 5,407 | 1,729 |

Large transfers are 2.4 times slower than nbdkit's: one thread does the NBD socket, the sealing and
the donors' sockets. That has not been tuned, since the pager doesn't go this way.

## Choices

**Our own NBD server, not an nbdkit plugin.** nbdkit gives a plugin a thread for each request and
expects it to block. The volume belongs to one thread, so each request would cross threads twice, and
a wake-up costs more than the network. This was reasoned, not measured.

**Whole requests are ordered, not pages.** The store forbids overlapping operations on a page, while
NBD clients may send them. A request waits for the earlier ones that it conflicts with. That is a scan
of what is in flight, but needs no table for each page, and a long trim is one entry.

**The status asks the borrowers, instead of hearing from them.** Pushed figures are stale just when
they matter, as in "is it whole again?", and cost wake-ups while idle. The agent waits 300 ms, and
marks a borrower that doesn't answer.

**No HTTP library for the metrics.** prometheus-cpp's server brings threads, and the figures belong
to the event loop's. One request a connection on that loop is under a hundred lines.

**Each host of a local cluster has its own loopback address.** With one address and free ports,
another cluster or an outgoing connection could take a stopped agent's port before it restarted.
