# Bug 380: donors fell behind on a host with one slow processor

Status: partly fixed. Found by: the sweep's timed test.

**The problem.** [The sweep's timed test](test-schedule.md#guests-of-one-processor) runs server, donors and containers on one emulated processor. It had come to take up to 240 s,
sent pages to local disk, and sometimes missed its 30 s. Each thread's time and wake-ups were read from `/proc`, and showed two causes.

## Waiting took the processor

| seen while 96 MiB were filled | change |
|---|---|
| The areas' real-time threads woke 67,000 times on 7.3, and all four agents' loops 1,800. A search for a stripe looked every 5 ms, a late write or read every 10, and the watchdog's gate every 20. So the later the donors were, the less time they got. | A look comes after half as long as has been waited, up to 250 ms. The gate looks every 80 ms unless the host is short. |
| 397 to 503 writes were sent a second time. The longer patience after a needless repeat lapsed within a second, or was overwritten by a shorter one. | It lasts while writes stay late, unless their donors are known to be slow, and falls by eighths. |
| On 6.1 the adviser took 15% of the processor, and read-ahead 6%, both ahead of the donors. | On a host's only processor they rest twenty times as long as a look took. |

| one run each, on a busy machine | filled after, s | wake-ups of the areas | repeated writes | the adviser, s |
|---|---|---|---|---|
| 6.1, before | 124 | 128,000 | 503 | 17.6 |
| 6.1, all but the gate and read-ahead | 77 | 71,000 | 41 | 4.6 |
| 7.3, before | 84 | 67,000 | 397 | 3.7 |
| 7.3, after, with a memfd as the victim | 66 | 12,000 | 56 | 2.4 |

The changes were not timed one by one. On 6.1, seven in ten of the remaining wake-ups are by a descriptor, probably NBD's socket, for each page of a write.

## A renewal that nobody needed

A new server's first sweep only starts the search for the kernel's tables. That counted as "cannot be swept" until the next, 5 s later, so a container that ended
just then had all areas renewed: 28 s in place of 7 to 13. Now only a lasting failure counts. Two more changes rest on reasoning alone: the agent waits 15 s, not 5, while the
ended container's cgroup is still there to be emptied, and on 6.1 it counts the survivors' unmapped swap cache as theirs.

## Wrong guesses

- "A request should not be overdue while earlier ones are being answered." None of these runs had an overdue one, so that rule is unchanged.
- Keeping the longer patience for slow donors too made a volume stay with a slow disk, which a unit test caught.
- A lower nice value for the renewal was dropped: the run of 28 s had it, and its check got no turn for 25.

## Result

With those changes 24 of 26 runs passed. Both failures began a renewal, which starves the test's own check:

| failure | change |
|---|---|
| 31 s: the victim died with writes in flight, and after 15 s had 6 MiB of swap cache left. Why is not known. | `run` waits while writes still end, and the agent's 15 s begin after them. |
| 43 s: the server lacked `CAP_SYSLOG`, so each area traced for its tables, and one had not found them after 30 s. | One search serves all areas, and a search counts as failed only after two minutes. |

Then **25 runs in a row passed,** of all six cases, on a busy machine: in 58 to 102 s, with the pages gone after 5 to 19 s. That does not rule out one failure in ten.

**What is left.** In four of the seven runs on 7.3, and in no other, one donor was called silent, on and off for up to 23 s, and in two of them copies went to local disk.

## Two guests on one core

That stands for a busy machine. Three of four such runs failed: one ran out of its 240 s, one took 56 s to free the pages, and one had pages on local disk.

| seen | cause | change |
|---|---|---|
| Guests of 7.3 had 1,000 timer interrupts a second, and paged out 5,900 pages in the time in which 6.12 did 22,700. | That kernel ends each slice of 0.7 ms with a timer. An emulated switch of processes takes most of that. | The guests turn `HRTICK` off, as it is on older kernels: 22,900 pages. One run each. |
| On 7.3 a donor's loop slept for 2 to 14 s, waiting for its own `mmap_lock`. | The kernel preempts the threads that touch slabs and save them while they hold that lock. Each then waits for a whole round of the one processor. | None. Keeping khugepaged away was tried, and changed nothing. |
| Where no sweep works, a renewal began 10 s after the kill. | The first sweep only began the search, and the next came 5 s later. | It looks again after 250 ms. `test_dead_pages.py` is then done in 13 s, with two busy loops on each core. |

With three guests on a core, 6.1 paged out 50 pages a second, and on 7.3 donors were called silent again and again, so that each repair fed the next.
A donor's heap that never calls `mmap` or `brk` did not help (3 runs each way).

**The tests thus measured the machine's load.** Their guests now count 8 ns for each instruction (qemu's `-icount`), which is the speed that they had on a quiet machine.

| ns for an instruction; a memfd and a new server, one run each | the scene takes, by the guest's clock, s | by the machine's | pages gone after, s |
|---|---|---|---|
| 4, on 6.1 | 37 | 84 | 3 |
| **8,** on 6.1 and 7.3 | 78 and 84 | 98 and 80 | 10 and 10 |
| 16, on 7.3 | 182 | 106 | 22 |

Then all 14 such guests ran at once on five cores, and all ended well. One took 251 s by the machine's clock, and so was an expected failure.

## Priorities

The server has real-time priority and its donors have none, so on one processor it can starve those that it waits for. Both ways to even that out were tried,
on 6.12 at 32 ns, with a memfd as the victim and one run each:

| | the fill takes, s | log lines of late donors | pages gone after, s |
|---|---|---|---|
| as it is | 443 | 8 | 36 |
| donors at the server's priority | 261 | 0 | 33 |
| the server at ordinary priority | The scene gave up waiting for it, after about 190 | | |

Neither keeps the 30 s, so neither was kept. Real-time donors would also let other hosts' paging take the processors from a host's own programs,
and only a real-time server may allocate below the kernel's lowest watermark.

**The bug stays open** for a processor that is too slow for server and donors together. At 8 ns the timed tests excuse only the last row below. A long test at 32 ns excuses all four, and goes on to check every byte, that the pages do leave, and the kernel's log:

| excused | only if |
|---|---|
| The pages take over 30 s to leave | The processor was busy for two thirds of that time, and they leave within 900 s. |
| The survivor's pages are not on donors | A donor or a lease was logged as late, and they are on local disk or return. |
| Sweeps free too few | They free some, and a renewal has begun. |
| The guest takes over 240 s | It ends within 900 s. A hang or a crash is a failure. |
