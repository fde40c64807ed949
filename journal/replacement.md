# What to evict, and what to fetch, without accessed bits

We had hoped to sample heat with userfaultfd's read-write-protect mode. The Linux 7.3 that we ran on
does not offer it (`UFFDIO_API` refuses the feature), and neither does Debian's 6.12. So there is one
policy, and it sees only faults.

The tool that taught us most was a scatter plot of address against time, from
`SPILLWAY_LOG=trace`, with faults in one colour and sweeps in another.

Figures are single runs of `make bench` at 20% over, on 8-core virtual machines whose speed wandered
by a third from one minute to the next. So they are given as thousands of faults / GiB paged in,
which wander less. `hotset` varies between 290 and 860 thousand by itself (see below).

| | matmul | sqlite | redis | jvm | go | hashjoin | pipeline |
|---|---|---|---|---|---|---|---|
| 1. Baseline | 31 / 23.2 | 98 / 1.8 | 33 / 0.3 | 302 / 9.2 | 95 / 4.1 | 198 / 1.5 | 54 / 3.0 |
| 2. A fault is a sign of life | 25 / 20.1 | 123 / 1.9 | 33 / 0.2 | 267 / 9.6 | 93 / 3.8 | 192 / 1.7 | 53 / 2.9 |
| 3. And scans' victims count eightfold | 16 / 14.5 | 105 / 1.6 | 32 / 0.2 | 311 / 10.6 | 74 / 2.8 | 193 / 1.7 | 49 / 2.7 |
| 4. Payoff, trusting measured rates | 15 / 14.0 | 48 / 1.5 | 49 / 1.2 | 319 / 18.3 | 99 / 5.5 | 156 / 1.4 | 54 / 3.0 |
| 5. Payoff, trusting age as much | 15 / 14.3 | 39 / 1.5 | 34 / 0.6 | 239 / 15.3 | 53 / 3.9 | 158 / 1.4 | 51 / 2.6 |
| 6. Row 4, with narrower margins | 16 / 14.4 | 51 / 2.0 | 53 / 1.6 | 322 / 24.7 | 80 / 5.7 | 148 / 2.1 | 53 / 3.1 |
| 7. Row 5, with learned spans (**chosen**) | 15 / 13.8 | 46 / 1.5 | 33 / 0.5 | 235 / 14.4 | 94 / 6.0 | 159 / 1.4 | 31 / 3.2 |
| 8. Row 7, sampling before evicting | 15 / 14.1 | 68 / 1.9 | 37 / 0.6 | 216 / 14.4 | 61 / 4.6 | 159 / 1.4 | 29 / 2.8 |

## What each taught

1. **The baseline** evicted the region whose predicted use was furthest from now, in either
   direction. A scan that is a little late thus loses the very pages that it is about to reach, which
   is LRU's worst case. And a region that was filling up by random faults looked as old as its last
   sweep, so it went again at once.
3. **Evicting behind a scan** is right for a loop: `matmul` then moves little more than its overflow
   on each pass. It is wrong for a JVM, which fills a region in order and then probes it. So the bet
   is now discounted by the lone faults that such victims have lately cost.
4. **Payoff** puts scans, random access and age in one unit. We expected a measured rate to deserve
   four times the trust of mere age. It does not: the rate is that of the pages still out, and those
   that have come back are the hot ones. Rows 4 to 6 also fetch a second page with a lone fault where
   that pays, which is `hashjoin`'s gain.
7. **Spans** generalise that: `pipeline` reads 64 KiB records, and took three or four faults for each.
8. **Sampling** evicts 16 pages of an old region first, as an accessed bit of sorts. It helped `go` in
   all four runs (49 to 82 thousand, against 94 and 108), hurt `sqlite` in both, and left wall times
   within the noise. It was removed; it is in commit 514f5bf.

After a fork, a shared page must leave every process before anything is freed. Row 5 evicted such
pages too readily, and `pool` fell from the baseline's 1.39, 1.37, 1.40 to 1.68, 1.74, 1.60. Dividing
their payoff by the number of processes gave 1.37, 1.29, 1.59; by its square, 1.35, 1.44, 1.32.

## The second round, after the replay

[Replaying traces](bound.md) showed that we had blamed the wrong thing. Accessed bits would save a
quarter at most; what cost more was fetching regions whole. Each such fetch forces a sweep, whose
victim is warm too, and is fetched whole in its turn. The same units and machines as above; where
there are several figures, each is a run.

| | jvm | go | sqlite | go at 2x | sort at 2x |
|---|---|---|---|---|---|
| 9. Row 7 again | 242 / 13.7, 287 / 13.8 | 84 / 5.1, 53 / 3.9 | 21, 54, 92, 81, 86 | 623 / 30.4 | 744 / 12.4 |
| 10. Trusting a region's predictions as far as they came true | 260 / 14.4, 289 / 14.5 | 103 / 6.3, 61 / 4.5 | 75 | 626 / 30.3 | 711 / 12.9 |
| 11. A streamed page costs 1/24 of a fault, not 1/8 | 268 / 18.9, 279 / 20.4 | 50 / 4.7, 65 / 5.7 | 68 | 604 / 37.3 | |
| 12. A margin of 8, not 2.5, for fetching whole | 303 / 11.2, 356 / 11.7 | 87 / 3.6, 81 / 3.8 | 115 | 578 / 17.5 | 982 / 6.7 |
| 13. Row 9, sampling in the background | 225 / 13.0, 287 / 13.2 | 77 / 5.5, 65 / 4.6 | 8, 16, 16 | 502 / 22.5 | |
| 14. And a margin of 6 | 247 / 10.1, 281 / 9.7 | 64 / 3.0, 67 / 3.0 | 25, 19 | 525 / 17.8 | 707 / 6.4 |
| 15. And a guard, and strides (**chosen**) | 246 / 9.6, 290 / 10.4 | 67 / 3.3, 60 / 2.7 | 26, 22 | 521 / 17.2 | 721 / 6.2 |

10. We were sure that backing off from a region that had come back at once would end the loop. It only
    moved the sweeps to regions that were no colder. It is in commit 0eb82f5.
13. **Sampling** had failed in row 8, where it came just before a sweep, and so explored no faster than
    sweeps do: some twenty regions a second. `sqlite` has 200 MiB that it never touches again, and
    its runs fell into two groups, by whether that was found. Now every 32 lone faults pay for
    evicting eight pages of the region that is least known, and all are covered in a second or two.
    A scan, which has no lone faults, pays nothing.
15. These came from the held-out programs, and change nothing on the twelve. `fft` walks down columns,
    so an eighth of every region is hot. It had not finished after 90 s, against 6 unconstrained. The
    **guard** stops fetching whole once half of the latest sweeps have been undone that way; `fft` was
    then nearly done at 40 s, with 683 / 24.5. **Strides** made that 24 s and 131 / 10.5. They need
    the exact address of a fault, since a row is seldom a whole number of pages. Stopping at a
    quarter, and not sparing what a stride fetched, cost `go` a third more faults.

**The guard was blind under a small limit.** It counted only each region's latest sweep. `sort` at 8% of
its size and twice its limit has some sixteen regions, which went out and came back whole up to tens of times a
second, and each counted as one sweep that had not been undone yet. Counting a region's earlier sweeps
too, fading over 2 s, took it from 32 and 13 GB paged in (29 and 37 s) to 7.6 and 7.0 GB (15 s twice), on
a busy machine. At full size and 20% over it changes little: in single runs, before and after, `jvm` had 342 / 12.6 and
306 / 12.7, `go` 106 / 3.8 and 101 / 3.7, `sqlite` 46 / 1.4 and 48 / 1.5, `fft` 132 / 9.4 and 134 / 11.0.

`node` puts each 256 KiB of its heap in a region of its own. Fetching such a region whole after three
faults saved 6% of them and cost 10% more pages, so that was not kept. It stays slow: its collector
visits the whole heap in random order, six times.

Many of these constants were later [tuned together](small-changes.md), by wall time.

## Spreading a scan's misses

A pass is seen only where it faults, so the victims behind one of `matmul`'s four threads led to more
behind the same, and the other threads waited for it. Now such a victim counts for less where its
neighbours are out already. The misses then lie evenly over all four. We expected twice the speed in
that phase, and got 4% of the whole (15 of 18 pairs of runs): it is bound by throughput wherever the
misses lie. `graph` takes a fifth more faults, of few. Squaring the weight wrote 40% more.

## Smaller things that the profile showed

- **A mistaken eviction shows at once,** before its page-out is acknowledged. Such faults were a
  fifth of all `jvm`'s waiting, and are now served from the evictor's buffer. Total waits went from
  65 to 51 s on `jvm`, and from 16.0 and 12.4 to 10.7 and 6.9 on `go`.
- **BBR,** the congestion control of the machines we used, paces loopback too. One stream of 256 KiB
  writes took 1.3 to 2.1 µs a page, against 0.75 to 0.84 under Reno. Our sockets now avoid it.
  `vmsplice` then cut the sender's share from 0.8 to 0.27 µs, but slowed the receiver, and the
  kernel would go on reading a buffer that we had reused. It was not built.
- **Fingerprints** were GMAC, 0.7 µs a page and twice for each trip. An inner product in GF(2^64) has a
  better proven bound and needs no reduction until the end. With the change of congestion control,
  the pager's CPU on `matmul` fell from 50 to 37 s.
- **Read-ahead was not the limit on a scan.** Longer messages, longer copies, ten threads, twice the
  window and reading from both copies all gave 2.7 to 3.3 GiB/s. Three threads gave 2.1.
  Nor was it on whole programs, on a 32-core EPYC, three runs each: `matmul` took 17.5, 21.0 and 19.8 s
  as it is; 15.8, 20.3, 20.9 with twelve threads; 15.6, 21.4, 20.0 reading from both copies too; 14.6,
  18.9, 19.9 with six evictors as well; and 15.6, 18.0, 20.3 polling. `ledger` did not gain at all.
  Each stage that is widened leaves the next as the limit, and the pager's CPU goes up by a fifth.
- **Dirty pages are bound by one thread,** which sends both copies: 3 µs a page, so 1.3 GB/s, and
  evictors spend 60% of their time waiting for it. A link of 25 Gbit/s would allow 1.5.
- **Aligning the evictor's buffer** took `ledger` from 13.6, 12.0, 12.4 s to 12.0, 12.6, 11.8, and the
  pager's CPU from 32, 28, 29 to 25, 28, 25. The profile had promised more.

## The reserve

The reserve is memory that the program could have used. Cutting it from 32 MiB to 12 took `hashjoin`
from 160 to 139 thousand faults and `pipeline` from 30 to 26, and `sort` at twice its limit would
nearly fit. We left it: a smaller one [loses races](holding-the-limit.md), and a job that is killed
costs more than a seventh of the faults. In a container of 6.7 GB it is a tenth of the overflow.

The way to have both may be `MADV_FREE` on pages whose copies are safe. The kernel would drop those
itself at the limit, and spare the ones in use. But a write takes a page out of that pool unseen, so
it is no reserve that one can count on. We did not try it.

Narrowing only the band in which the evictor works, from 32-36 MiB to 26-28, leaves the margin for bursts
alone. `hashjoin` at 45% of its size then took 87 thousand faults instead of 94, and 3% less time, in
six pairs. It was not kept: read-ahead lives on that band, and its cost to scans was not measured.

## A compressed tier

This is how zram beats us, so we built it: pages that LZ4 shrinks to 40% stay in the pager, up to 160 MiB,
counted inside the limit. It is in commit ce4c5f1, behind `SPILLWAY_TIER_MIB=160`. Seconds at 20% over, in
turn, three programs at a time on a 32-core EPYC:

| | without | with | thousands of faults | median wait, µs |
|---|---|---|---|---|
| `hotset` | 83.7, 77.1, 81.4 | 47.6, 43.9, 51.4 | 733, then 828 | 47, then 9 |
| `node` | 65.9, 68.0, 69.0 | 49.7, 55.6, 58.2 | 542, then 610 | 58, then 20 |
| `ledger` | 12.5, 11.6, 11.8 | 11.3, 11.9, 13.0 | 33, then 34 | 92, then 90 |
| `go` | 14.4, 12.8, 14.9 | 16.9, 16.2, 14.7 | 87, then 123 | 68, then 60 |
| `jvm` | 25.6, 24.2, 26.9 | 33.5, 31.0, 31.8 | 285, then 419 | 68, then 62 |

It was removed. Both winners fill their records by repeating a short string forty times, which says more of
the benchmark than of the tier. Ordinary heaps give up so much memory to it that they fault half as often
again. And **with no network at all, `hotset` still took five times its own time**: nearly 50 µs a fault, of
which the pager's work is 15. If real data proves that compressible, the tier would need an allocator
that gives memory back, and a way to send on what has gone cold in it.
