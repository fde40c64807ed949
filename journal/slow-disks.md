# Programs on slow disks

[Writing behind](write-behind.md) made a busy donor disk the worst slowdown of all. `make bench-disks`
repeats that with the kernel's throttle: one disk for all eight donors, one each, or a slow one for every
third. The figures are from virtual machines of 8 cores, whose speeds differ, so old and new took turns on one.

## What has to be written

The other holder may crash, the borrower be paused and every donor reclaim, all within the model. So each
copy must be on its own donor's disk, or within 0.8 s of it. **A program that keeps rewriting much more than
that cannot outrun its donors' disks,** under any design that keeps the promises. What is left to win is how
many bytes a page costs, and whose disks take them.

Traces of where each page went, replayed against a budget of 100 MiB. Bytes saved for a byte paged out:

| | `matmul` | `go` | `hotset` |
|---|---|---|---|
| blocks of 512 KiB, the oldest first (as it was) | 1.01 | 2.09 | 2.73 |
| the newest first / at random | 1.13 / 1.00 | 2.51 / 2.17 | 3.61 / 2.96 |
| told which pages are dead | 0.88 | 2.07 | 2.72 |
| blocks of 64 KiB | 0.86 | 1.60 | 2.43 |
| **single pages** | 0.84 | 0.93 | 0.87 |
| single pages, and told which are dead | 0.76 | 0.82 | 0.62 |

The guess had been that dead pages or the order mattered. It is the blocks: pages go into holes, and take
their neighbours to disk with them.

| single pages, saved | |
|---|---|
| in place | Thousands of small writes. The budget is in bytes, and a disk's time for them is not. |
| in a log | Needs a cleaner, whose work may fall into a reclaim. |
| **in the holes of the emptiest segment, in an area twice the slab's size** | Chosen. Every write is large, and its bystanders come from memory. They are at most half of it, and under a fifth for random pages. |

It costs disk space, so only slabs that are rewritten get it, and only until a third of the room is
taken: at most a sixth less can be lent. At first each donor counted only its own files, and 160 filled their one disk. It also
scatters a parked slab's pages, whose reads therefore go to the kernel all at once.

## Three more changes

**A held write does not count as unsaved.** It used to, so a donor far behind had to stop reading the
connection, and [reads waited too](storms.md#reads-behind-writes). But nothing is promised of a write before
its acknowledgement.

**That alone made things worse** where only some disks are slow: `jvm` took 39 and 94 s, against 27 and 29.
A donor that stopped reading had looked dead, and volumes had gone round it by accident. Now it says that its
disk is slow. Saying so with the late answer gave 36 s; saying so while it holds the write, 23 s.
Where every disk is at its limit the search is in vain: a simulated herd on 240 hosts takes 39 s instead
of 33, and a container has 72 donors instead of 54.

**The gauge was too hopeful, and that dropped pages.** A throttled disk works in bursts, ten a second. Samples
of 50 ms saw a flood or nothing, and the estimate rose four times faster than it fell. Short spells of work
saw only the floods. So a *steadily* slow disk was taken for up to twice as fast as it was. Now a sample is
250 ms, a rest before it counts against a rise, and saving goes on for 0.3 s. With the pager stopped in
mid-run and all eight donors reclaiming:

| disks | before | now |
|---|---|---|
| one of 300 MiB/s | 0.84 to 1.62 s; **72 MiB dropped** in one of 12 | 0.34 to 0.71 s, 18 times |
| 100 MiB/s each | 1.14 to 1.62 s; **64 MiB dropped** in one of 12 | 0.44 to 1.32 s, 12 times |

The longest ones now come in a donor's first seconds of work, while it still assumes 256 MiB/s.

## What it gave

Seconds at 20% over, and GiB saved. With enough memory these take about 10 s.

| disks | program | before | now |
|---|---|---|---|
| one, not throttled | `matmul` | 19.5, 16.7, 15.9; 1.4-1.6 | 20.4, 17.0, 15.5; 1.6-2.1 |
| | `jvm` | 27.5, 25.8, 27.2; 7-9 | 29.4, 23.8, 25.8; 6-9 |
| one of 300 MiB/s | `matmul` | 48.8, 22.1, 62.6; 4-17 | **22.8, 28.4, 23.0**; 4-6 |
| | `jvm` | 119, 108, 118; 31-34 | **43, 48, 52**; 12-13 |
| 100 MiB/s each | `jvm` | 57.7, 53.7, 57.1; 18-22 | **33.8, 34.6, 37.1**; 10-11 |
| every third 20 MiB/s | `matmul` | 20.5, 15.4, 20.6 | 15.8, 20.5, 14.5 |

The [audit](independent-check.md), two trials at a time on a capped disk. All kept every promise.

| the disk | longest program, before / now | longest recovery, before / now |
|---|---|---|
| 400 MiB/s | 173 / 143 s | 7.7 / 5.4 s |
| 2,000 operations a second | 122 / 111 s | 13 / **18 s** |

So where a disk counts operations, gathered pages are slower to repair from. Four trials at a time (seeds 31901-4), on
a disk and 16 cores that had other work too, first kept 2 of 4. One [repair took 34 s](write-behind.md#decoding-from-busy-disks),
which is mended. And one program was started just as its agent was killed, and was refused in words that the audit does
not allow for. After that repair was mended they kept 4 of 4, with a longest program of 150 s and a longest recovery of 21 s.
**The audit's margins are wider, but not wide:** its programs rewrite far more than one disk takes.

## Keeping slots does not spare the disk

`strings` pages out 3.5 GiB at twice its limit. A fifth of that is unchanged pages, whose region had
[given up its slots](small-changes.md#kept). So we tried never giving them up: one disk of 100 MiB/s, 8% of the size, two runs each, side by side.

| | GiB to donors | GiB saved | seconds |
|---|---|---|---|
| `strings`, as it is | 6.6, 6.8 | 5.0, 5.2 | 60, 62 |
| keeping every slot | 5.1, 5.0 | 4.9, 4.9 | 61, 61 |
| `jvm`, as it is | 6.0, 6.8 | 4.8, 5.7 | 54, 65 |
| keeping every slot | 5.3, 5.0 | 5.4, 5.0 | 62, 57 |

Less is sent and as much is saved, presumably because a slot that is freed at once is often overwritten before the disk gets to it.
It was dropped.

## No assumed speed

A new donor took its disk for 256 MiB/s until it had measured it, and it measured only once three quarters of
that budget were unsaved. With both donors' disks at 50 MiB/s from the start, 134 MiB were acknowledged and never
saved, and a reclaim by both with the borrower paused lost pages every time. A measurement also never expired.

| option | |
|---|---|
| Assume a slow disk | Any figure is too high for some disk, and the estimate took seconds to rise. |
| Write a probe at start, and again every so often | A third of a second of a fast disk is 500 MB, for each start of each agent. Most are idle, and would measure for nobody. |
| **Start at zero, and raise the rate to what real saves prove** | Chosen. A disk that saved B bytes in t does at least B / (t + 0.1 s), which allows for a throttle's burst. |

That bound is applied at once during the first 250 ms of each busy period, so a fast disk earns more than the old
assumption in about 25 ms. On a shared disk each donor also proves its own rate. A write renews a measurement that
is 5 s old, and discards one that is 10 s old. An idle donor does nothing.

Three older flaws came out on the way, each hidden by the one before:

- A slow disk that was merely kept busy was declared unfit after 5 s, because the donor judged it just after
  acknowledging up to the limit. An unfit donor acknowledges everything. It now judges before it acknowledges.
- A volume took a donor that had blamed its disk for stalled all the same, and wrote the pages again, to the same
  slow disks: 97 of 120 batches in a unit test, and now 34.
- When a stripe on quick disks was full, the next batch went into holes on slow ones rather than wait a
  millisecond for the next lease. It now waits up to 10 ms.

## Engines: what is saved is what is stored

The aim was a third of the bytes saved for engines of 4 to 7 GiB. `duckdb` at 20% over sent its donors 18.0 GiB, and they saved
12.6. Once the pager kept the slots of unchanged pages, it sent 7.0 to 7.9 and they saved 6.1 to 6.9: **half, not a third.**

The guess was that many pages die young, and that a donor which knew could spare its disk. A request for that was built: the
volume listed freed rows every 20 ms, and the donor forgot that they were dirty. Traces of every write and every freed row, replayed
against a budget of 512 MiB for each copy, gave these bytes saved for a byte sent:

| | GiB paged out | most stored at once | as it is | told of freed rows | and single pages, always |
|---|---|---|---|---|---|
| `duckdb`, freeing slots at page-in | 9.0 | 1.3 | 0.67 | 0.49 | 0.40 |
| `duckdb`, keeping them | 3.5 | 3.1 | 0.81 | 0.79 | 0.79 |
| `polars` | 2.8 | 2.7 | 0.82 | 0.82 | 0.82 |
| `dask` | 3.1 | 3.0 | 0.83 | 0.83 | 0.83 |
| `memcached` | 3.8 | 3.3 | 0.95 | 0.95 | 0.89 |
| `lucene` | 3.8 | 2.4 | 0.97 | 0.92 | 0.80 |
| `h2` | 7.2 | 5.3 | 1.04 | 1.01 | 0.92 |

"As it is" takes whole blocks; a donor also gathers the pages of rewritten slabs, so the truth lies between the columns. The request
paid only for a pager that no longer exists, and was dropped. So was a spell of saving shorter than 0.3 s, worth up to 0.06 in the
replay, because that length is part of [what keeps the gauge honest](#three-more-changes). The order of saving made no difference.

**The bound:** every stored page must be on both donors' disks, but for the last 0.8 s of them. For `duckdb` that is
2 x 3.1 GiB less a budget of 1 to 1.4, or about 5 GiB. Only storing less can lower it.

The same bound holds the bulk rate. `fio` writes 1.7 to 1.9 GiB/s to the test machine's disk, with 1 to 8 writers and 512 KiB to 4 MiB
at a time. Eight donors that share it save 1.70, so a job that rewrites without pause pages out 0.85 to 0.89 GiB/s in two copies.
With `park_limit = 0` it pages out 1.63, and as much in. The volume's thread then takes 1.6 µs a page for both copies, which
would allow 2.4 GiB/s, and no function in its profile stands out.
