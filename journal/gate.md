# The gate: may `memory.max` be left to its owner?

The adviser raised `memory.max` and held the limit itself, because the kernel may kill a job at that limit while its pages are still being written. Most open bugs came from that.
For the adviser to go, a job that fits its total had to survive slow and stalled swap in a plain cgroup v2, with nothing but the swap device of Spillway's.

## Verdict

**A plain `memory.max` kills jobs that fit, with MGLRU and without it, and `memory.high` alone cures neither.** The queues' bound does its part:
at the least limit, no job was killed because all its pages were on their way out. The kills come from reclaim that gives up early, and five of the nine needed no fault.

**The smallest mechanism has had no kill in 333 trials. The gate asked for 1,000, so it is not passed,** and the adviser was [replaced](owners-limits.md) all the same.
Only [26 of them](#later-trials) had the agent itself supply the mechanism. No kill in 333 puts the rate under about 1 in 110, with 95% confidence; without the mechanism it was 9 in 762. It has five parts:

1. **MGLRU is off** on a host that pages: one write to `/sys/kernel/mm/lru_gen/enabled` when swap is turned on.
2. **`memory.high` is 1/16 under `memory.max` and the agent reads the cgroup's `memory.stat`** at least ten times a second, from the container's start.
   While the agent is away, a job whose pages are nearly all active can be killed, as on any swap. No smaller margin was tried, and real processors may need a faster reader.
3. **The queues hold at most 48 MiB of writes,** which `swap/test_queues` checks.
4. **The limit is at least 64 MiB, plus 256 KiB for each thread, or 2 MiB with huge pages.** That is room for the queues, and for what each reclaiming thread has in hand.
5. **`swap_size` is at least the sum of the allowances.** See [below](#when-swap_size-runs-out).

## Method

`PYTHONPATH=tests python3 -m gate` runs the trials of `tests/gate/trials.py` in emulated guests: Linux 6.12.124 and 7.3.11, ublk, merging on. The counts of kills are of 1a3eaa79.
Each job has the least limit of point 4 (up to 256 MiB in the first series of shared and active pages), and an allowance of three times that. It must end with the right output, and must have been paged.

| fault | |
|---|---|
| none | The threads start together and pass the limit by 4 MiB. The emulated device takes about 5 MB/s, so this too is slow swap. |
| stopped | The server is stopped until the job has stood still for 3 s, or for 30 s at most. |
| slow | It runs for 20 ms in every 300, ten times. |
| killed | It is stopped, and then killed. Its standby takes over. |

The jobs have 1 to 256 threads that fill private memory, shared memory, or buffers by `read`; or they are `sort`, `sqlite3`, `perl` and `zstd`.
Six in seven guests have one processor, and the others two or four. They shared five cores, so their processors were often held up. Nothing ran on real hardware.

## Counts

Kills, of trials. The run of all settings was stopped after 428 of its 1,008 trials, when three columns had failed, and the time went to the fourth. When that failed too, it went to the fifth,
which the agent now supplies. The memfd whose pages are all active was added after the first run.

| series | MGLRU | MGLRU, `memory.high` | classic lists | classic lists, `memory.high` | the same, and a reader of `memory.stat` |
|---|---|---|---|---|---|
| `promised`, all settings | 1 of 110 | 2 of 119 | 2 of 99 | 0 of 100 | |
| `promised`, one column | | | | 1 of 268 | 0 of 174 |
| `all-active` | 0 of 11 | 0 of 7 | 2 of 7 | 0 of 11 | 0 of 85 |
| `first-reclaims` | 1 of 4 | 0 of 3 | 0 of 4 | 0 of 4 | |
| stalls of shared memory | | | 0 of 10 | 0 of 5 | |
| **in all, 1,021** | **2 of 125** | **2 of 129** | **4 of 120** | **1 of 388** | **0 of 259** |

No job gave a wrong output, and every one was paged.

## Later trials

More of the `promised` series, drawn at random. Each series was stopped for want of processors; the trials that it cut short, at most one for each guest, are not counted, and no finished one is left out.

| who supplied the mechanism | kills | 6.12, 7.3 | with huge pages | no fault, stopped, slow, killed | real programs | 128 threads or more |
|---|---|---|---|---|---|---|
| The script, on 5f660645 | 0 of 48 | 35, 13 | 24 | 28, 16, 3, 1 | 4 | 3 |
| The agent, as `--protected` now runs it | 0 of 26 | 8, 18 | 14 | 15, 8, 1, 2 | 1 | 4 |

In the second row the guest has MGLRU on until swap comes on, the cgroup has only `memory.max` and an allowance, and the job starts at once, without waiting to be found.
A trial takes about a minute of one core, so the rest need some twelve hours of one: `python3 -m gate --protected --rounds 3`.

## Every kill

| Linux | lists | `memory.high` | fault | job | limit, MiB | under writeback | inactive, active |
|---|---|---|---|---|---|---|---|
| 7.3 | MGLRU | no | none | 2 threads, huge pages | 68 | 0 | 0, 68 |
| 7.3 | MGLRU | no | none | 64 threads, huge pages | 192 | 4 | 94, 0 |
| 6.12 | MGLRU | yes | none | 64 threads, huge pages | 192 | 6 | 0, 33 |
| 7.3 | MGLRU | yes | stopped | 256 threads, huge pages | 576 | 87 | 346, 62 |
| 6.12 | classic | no | none | 1 thread, shared | 64 | 6.9 | 0.1, 63.5 |
| 7.3 | classic | no | none | 1 thread, shared | 64 | 6.9 | 0.1, 63.5 |
| 7.3 | classic | no | stopped | 1 thread, all active | 64 | 0.2 | 0, 63.6 |
| 6.12 | classic | yes | stopped | 4 threads, all active | 65 | 0.2 | 0, 64.4 |
| 6.12 | classic | no | stopped | 64 threads, all active | 80 | 29 | 49, 24 |

The figures are from the kernel's reports. The causes below are read from those and from 7.3's source, and were not traced. The last kill is not explained.

**MGLRU** gives up with pages still on its lists. In the first kill it had scanned none: all were in the youngest generation, which suggests a race in aging.
`memory.high` is no cure with huge pages, since a few threads that each take 2 MiB pass its margin before any is slowed.

**The classic lists** were thought safe, since a thread that meets a full queue sleeps, and uses none of its 16 retries. That holds only if reclaim starts enough writes to fill the queue.
It does not once the inactive list is empty, as when shared memory or a tmpfs file has been used twice. `inactive_is_low` goes by counts that are brought up to date only every 2 s,
so reclaim may not see that it must refill that list. It then scans next to nothing, and the job is killed within milliseconds. Nothing in that depends on the device, or on the size of the limit.

A read of `memory.stat` brings those counts up to date, and `memory.high` holds the job back until one comes. To test that, four threads filled a memfd with 34 MiB of active pages under a limit of 32,
with no fault, 12 times on each kernel:

| | no `memory.high` | 1/16 under the limit | 1/8 under |
|---|---|---|---|
| no reader | 15 of 24 | 12 of 24 | 0 of 24 |
| a reader every 0.1 s | 1 of 24 | **0 of 24** | |

The margin of 1/8 would need no agent, but it lasts only while its sleeps add up to 2 s. By the kernel's formula that takes about 9 MiB of limit for each thread, and it gives up an eighth of the memory. It had no other trials.

## Under the least limit

Against a stopped server, over all settings. `memory.high` makes no difference here: 7 of 17 were killed with it, and 12 of 22 without.

| limit, MiB | 16 | 32 | 48 | 64 |
|---|---|---|---|---|
| 1 thread | 5 of 5 | 5 of 8 | 1 of 6 | |
| 64 threads | | 1 of 4 | 0 of 4 | 0 of 3 |
| 64 threads, huge pages | | 2 of 2 | 2 of 2 | 3 of 5 |

In each, the job's pages were in the queues or in the hands of reclaiming threads. With huge pages and 64 threads, nothing between 64 and 192 MiB was tried.

## When `swap_size` runs out

With no free slot the kernel starts no write, so nothing makes a job wait, and it is killed within its allowance. A full *pool* is different: the write is queued, and the job sleeps.

| a neighbour with an allowance of 128 MiB fills a tmpfs file with | `swap_size` | the pool | a job with an allowance of 64 MiB |
|---|---|---|---|
| random bytes | 64M | ample | is killed |
| random bytes | 256M | 80 MiB | waits, and ends well once the neighbour has gone |
| zeros | 96M | 80 MiB | is killed |
| zeros | 256M | 80 MiB | ends well |

Each ran once, on 6.12. The first was on 2642cefe and had no `memory.high`. The others are in `gate/test_gate`, in the long suite.

So the mechanism is a number and no code: `swap_size` covers every allowance, and `borrow_limit` and `disk_limit` bound what is stored. Slots that are not used borrow nothing.
It is not enough that the pool is smaller than `swap_size`, since a page of zeros takes a slot and is never written. An allowance of `max` cannot be covered.

The pool must also hold one job's whole allowance. Under a stall the kernel queues far more than the job is over by, and with 32 MiB of room a job that was 24 MiB over waited for good.

## Wrong turns

- Four guests of four processors on five cores made a trial take a minute: each page-out waits for processors that are not running. A series meant to provoke MGLRU's race was given up for that, after 15 trials.
- A burst with a healthy device was expected to page what it was over by. It pages up to its whole limit, since reclaim goes on until some write has ended.
- The classic lists with `memory.high` were written down as the answer after 233 trials with no kill. One of the next 116 was killed.
- Stalls of plain shared memory did not bring the classic lists' kill back, in 15 trials. A memfd whose pages are each read twice did.
