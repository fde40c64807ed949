# The pager's data path, rebuilt for engines

On DuckDB at 20% over, commit aa5b859 took 35.7 s against 17.3, and its pager 105 s of CPU against the job's
own 126. The profile was led by yielding and scheduling. Three things lay under that:

- One mutex guarded a process's whole page map. Faults took it four times, and evictors held it across system
  calls and while they walked every region.
- A fault or a layout event that met a page on its way out had to wait until the batch had been read and
  compared, some 400 µs.
- Only 512 MiB of resident pages could keep their slots, so 0.4 of the 12.3 GiB evicted left without a page-out.

Unless a table says otherwise, figures are single runs on 16 cores of a Xeon virtual machine whose other cores were
busy. Wall times there differ by a quarter, so we went by bytes, faults and CPU time.
[engines.md](engines.md) has the alternating runs of the result.

| DuckDB, 20% over | seconds | GiB in | GiB out | pager's CPU, s |
|---|---|---|---|---|
| aa5b859 | 35.7 | 11.4 | 11.9 | 105 |
| the same, with no cap on kept slots | 32.5 | 11.9 | 5.0 | 72 |
| this data path, and [learned run lengths](read-ahead.md) (3d6e3a9) | 33.4, 30.5 | 5.7, 5.6 | 3.3, 3.6 | about 33 |
| and [the new choice of victims](victims.md) | 28.4, 28.1 | 5.6, 5.9 | 2.2, 2.3 | about 33 |

## A slot before the page is read

A page now counts as out, in a new *unread* slot, the moment that it has moved to staging. Reading, comparing and
sending need no lock, and an `munmap` or `mremap` need not wait for them. If the page proves unchanged or empty, the
new slot becomes an alias of the old one or of nothing, and is swapped out of the map if nobody has claimed it.

| also considered | why not |
|---|---|
| Reuse the old slot and rewrite it if the page has changed | Slots would no longer be immutable, and one shared after a fork needs the alias anyway. |
| Hold the layout lock shared until the batch is read | Every event would wait for every batch. DuckDB makes 13,000 events. |
| Tell clean pages by write protection | `UFFDIO_MOVE` drops the bit, so a write between the look and the move would be missed. Reading a page back costs 1 µs. |

One wait remains: a fork waits for the unread batches, since the child has no staging area and its parent may exit at once.

The fingerprint moved from the region to the slot. It is now computed once, on the way out, and every page may keep
its slot. That costs about 50 bytes a page, counted inside the limit, and more memory on the donors: on `h2`, 4.3 GiB
in use for an overrun of 1.1. Slots are dropped at once where a run of write faults brings pages in, which took `lucene` from 2.3
GiB to 1.5. Doing that for *every* write fault doubled `pipeline`'s page-outs, since it writes one page of each record.

A reviewer saw that a kept slot may lose all its copies while its page is resident, after which dropping the page as
unchanged would lose it needlessly. An eviction now asks the volume first.

## What a read of the userfaultfd still waits for

A read cannot ask for faults alone, and reading an event lets the program go on. So no read may overlap a copy or
move. We looked for a way round that and found none that is safe:

- Checking first that no event is pending leaves a window in which two preemptions give a wrong page.
- Revoking an ioctl's arguments misses one that has copied them and is then preempted.
- A fault of our own at the tail of the queue would make the next read a fault for certain, but must be queued again for
  each read, at the price of a context switch.

So the rule stays, and the wait is short instead: it covers only the ioctl (at most 32 pages for a copy), not the scan,
registration or bookkeeping around it. Waiters spin for 40 µs and then sleep. **A fault therefore still takes one lock of its
whole process, to be read,** and can wait about 100 µs for a move. All else takes that lock shared, and the mutex of one region.

## Smaller things

- **Wake-ups are what a fault costs** in a virtual machine: scheduling and waking were over a quarter of the fault threads' samples, copying
  a tenth. A server that is already awake now counts as coming for a fault, so no second one is woken.
- **A fault takes over a queued batch** that has its page, instead of waiting behind the queue.
- **Faults go first for room.** Read-ahead and new memory stop a little earlier. DuckDB's p99 was 3.7 and 1.5 ms before, and 1.5 to 1.7 after, so the gain is not proved.
- **No event walks all regions.** Looking for unmapped cold pages took 0.7 s on DuckDB; the map now lists the regions with pages out.
- **Six evictors** instead of three, above a limit of 2 GiB. Each has eight batches in flight.

On eight cores shared with the job and the donors, the pager's threads wait for time slices while holding up faults. Total seconds
that faults waited, on EPYC machines, each column one machine:

| | `lucene` | `lucene` | `polars` | `polars` | `duckdb` | `duckdb` | `duckdb` | `memcached` |
|---|---|---|---|---|---|---|---|---|
| as they were | 23.4 | 33.5 | 6.7 | 3.2 | 19.6 | 18.6 | 19.7 | 59.7 |
| nice -10 | 14.1 | 15.2 | 5.5 | 2.6 | 15.4 | 23.5 | 21.9 | 51.7 |
| slices of 300 µs | 15.9 | 16.4 | 7.3 | 3.1 | 17.7 | 25.1 | 28.6 | 52.6 |
| nice -10, and slices of 700 µs (**chosen**) | 14.3 | 12.9 | 5.2 | 2.3 | 14.5 | 19.5 | 30.5 | 46.3 |

On the seventh the job's own CPU time rose by 30% from the first row to the last, so its host was getting busier. The helper thread gets the
short slice but not the nice value, since a hostile program can take it over.

## Writing out ahead of need: built and removed

Commit 48845d4 has a thread that writes out the next dirty victims where they lie, as many as had to be paged out while faults waited
(`CLEANER=1`). DuckDB, in turn:

| | seconds | GiB out | GiB evicted unchanged |
|---|---|---|---|
| without | 28.4, 28.1 | 2.2, 2.3 | 4.3, 4.3 |
| with | 35.2, 31.1 | 2.3, 2.6 | 4.2, 5.4 |

We expected it to hide the bursts. But the largest dirty burst is the first, which comes before anything is known to be needed, and a job that
stays within its limit must not be written out. For the later ones, preferring clean victims while faults wait does the same without the writes.

## What limits it now

- **Page-outs go at the pace of the donors' disks** once a burst is longer than they may leave unsaved. All modelled hosts share one disk:
  eight threads rewriting 6 GiB get 0.6 to 0.7 GiB/s, and 1.4 with `unsaved_floor = "16G"`, against the bare workers' 2.5.
- **The helper is one thread for each process,** and took 690 µs for each 2 MiB on DuckDB, half of it interrupting the program's cores to flush their TLBs.
  That allows about 3 GiB/s.
- **A random fault costs 45 to 60 µs of the pager's CPU,** much of it polling for the reply. `memcached` takes 400,000.
