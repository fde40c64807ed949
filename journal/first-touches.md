# Memory that is freed and touched again

A first touch in a watched mapping is a fault of ours, and its zeros are copied in. That is cheap for
memory that is touched once. `columns` showed the other case: it was 1.7 times slower while waiting
only 3 s for page-ins, and the report said `zero_filled_bytes`: 25 GiB, for 1 GiB of data. Each of its
threads has a malloc arena of a few MiB, which the C library trims with `madvise` after every block
of rows. The trim waits for us to read its event, and the next block faults it all in again.

| way | |
|---|---|
| Fill further ahead | The copies and the events remain. Not built. |
| Map the zero page ahead, and let writes copy it | The events remain, and each write then also flushes the other threads' TLBs. Not built. |
| Stop watching the busy regions of any mapping | Splits the mapping, and `mremap` then fails. Not built. |
| Stop watching a small mapping while it churns | (chosen) |

A mapping churns if 16 MiB, and eight times its size, is discarded in a second. If nothing of it is
out, it is left to the kernel for four seconds, and must then prove itself again.

- **No byte can go wrong.** Unlike a copy, `UFFDIO_UNREGISTER` is not refused while an event lies
  unread, so it could hit a mapping that has just moved there with cold pages. The process is
  therefore held until no thread is in such a call, and the map is asked again.
- **The limit holds.** Such mappings add their whole size to the reserve, up to 1/16 of the limit in
  all. One that grows is watched again at the next census.

`make bench OPTIONS="--rivals none columns"`, old and new in turn on 8-core EPYC virtual machines.
With enough memory it took 15 to 21 s.

| | seconds | GiB zero-filled | pager's CPU, s |
|---|---|---|---|
| 20% over, before | 27.4, 30.3 | 25.6 | 60, 64 |
| after | 23.8, 20.0 | 1.2 | 28, 24 |
| Twice the limit, before | 28.3, 29.2 | 25.6 | 80, 80 |
| after | 22.2, 21.6 | 1.4 | 45, 44 |

`cold_pages_replace_a_churning_mapping` reads zeros, three times out of three, if the pager does not
ask whether pages are out. No test is quick enough to show the need for the hold.

## Other kinds of churn

A loop of numpy expressions, with 600 MiB of cold memory beside it, at 20% over on two machines:

| temporaries of | slowdown | GiB zero-filled | brakings |
|---|---|---|---|
| 64 MiB | 1.20, 1.52 | 3.2, 3.3 | 86, 74 |
| 8 MiB | 1.27, 1.06 | 1.3, 1.2 | 189, 123 |

These are unmapped and mapped again. New memory is unwatched until a census finds it, so most of it
is the kernel's to fill anyway. [Filling the rest with huge pages](huge-pages.md) gave 1.26 and 1.35,
and 1.30 and 1.25, so nothing was changed. Go's scavenger is no problem: `go` zero-fills 0.1 GiB.

A large mapping that churns in one corner, or a small one with a page out, still pays in full.

## Mappings that live for a moment

Under `dask` the pager zero-filled 11 GiB, nearly all of it arrays that were unmapped again at once. At
the limit each new mapping is registered within milliseconds. The scans for that took a fifth of the
pager's CPU time, and the throttle stopped a process about a thousand times in a run.

`make bench OPTIONS=dask`, single runs on 16 cores that others kept busy, so wall times say nothing. Rows
between two "as it was" were run in turn.

| | GiB zero-filled | throttle stops | GiB in | pager's CPU, s | job's |
|---|---|---|---|---|---|
| As it was | 11.7 | 1,105 | 6.3 | 29.5 | 116 |
| [Huge pages for first touches](huge-pages.md#huge-pages-for-first-touches-alone) | 10.6 | 1,223 | 5.8 | 30.9 | 119 |
| Register only every 250 ms, or at the alarm watermark | 3.7 | 634 | 5.2 | 19.1 | 113 |
| As it was | 11.0 | 891 | 5.8 | 27.2 | 105 |
| Only while 1/64 of the limit is free beyond the reserve | 2.1 | 130 | 6.7 | 18.8 | 115 |
| The same with 1/32 | 1.7 | 70 | 6.9 | 17.7 | 111 |
| 1/64, and huge pages | 1.5 | 160 | 5.6 | 15.5 | 104 |
| As it was, on still busier cores | 16.5 | 605 | 6.6 | 40.8 | 130 |
| Only above the registration watermark, with 1/32 as slack (chosen) | 2.7 | 182 | 6.4 | 17.8 | 108 |
| The same, and huge pages | 2.4 | 297 | 6.5 | 18.0 | 108 |
| Huge pages alone | 10.6 | 1,290 | 5.9 | 29.5 | 112 |

The job takes 104 s of CPU time with enough memory. The first ways of waiting register a flood later than
before, so they could make an OOM kill more likely. The chosen one cannot: no watermark moves, and no
mapping is registered later than it would have been with as much memory free. The evictor merely aims
above the level at which registration begins. No fault waits for that slack, and failing to get it is not
starvation.

Slack is memory that the program does not get. Kept whenever a process's size had lately changed, even
1/64 had `xgboost` page in 2.0 and 2.3 GiB in place of 1.8 and 1.4. So it is kept only for a second after as much
has been unmapped within half a second. With that rule `xgboost` paged in 1.4 GiB against 1.6 without
slack, and `polars` 5.1 against 5.4. Neither gains: `polars` still zero-fills 6.8 GiB of 7.5. Below a
limit of 2 GiB the watermarks are too large a part of it, and there is no slack.

`hazards flood_after_short_lived_mappings 2048` has eight threads `read()` into new mappings just after
such temporaries. At a load average of 50 to 70 on 32 cores, with cgroup v1, none of 12 bursts came back
short with slack, and none of 12 without.

On cgroup v2, under qemu with Debian's 6.12, `flood_after_short_lived_mappings` passed three runs of three at a
limit of 2 GiB, about two minutes each. A temporary log line showed 64 MiB of slack in force in each.
