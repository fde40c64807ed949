# Bug 01: with no fault, `calloc` returned a freed block's bytes, or fresh memory raised `SIGBUS`

Status: fixed. Found by: an outside review of b583d3d. It is also [the random model's failure](unexplained-failures.md#the-random-model-lost-pages).

## Cause

The kernel reports an unmapping even if the call goes on to fail, and reports the calls of different threads in any order. The pager
[asked the threads](asking-before-reading.md) what they were doing, and looked at what was still registered. But it could register
a new mapping while the old one's unmapping lay unread. It then took a page of the new one as proof that the unmapping had failed,
and gave the new mapping the old one's cold pages. With no such page it could not tell, and called them lost.

## Fix

Each cold page has a marker in the page table: the entry that write-protects a missing page. An unmapping or `MADV_DONTNEED` destroys
it, a failed call leaves it, a move takes it along, and a fork copies it unless the mapping is wiped. The pager reads events until none
is on its way, and then keeps a cold page only where its marker is. A child has no process at that point, so its entries are probed with
`UFFDIO_ZEROPAGE`, which refuses a marker and otherwise maps what the child should read anyway.

The snapshots of threads' calls, the reading of their registers, the pages "in doubt", the gate and the frozen cgroup for a child, and
every way of calling a private page lost after a change of layout are gone. That also ends bugs 7, 16, 25, 26, 53, 79 and 80.

**A marker does not say whose it is.** So once cold pages have moved, the process is held until all events have been read. No call
can then act on another's result, which fixes the order; the markers check it, and correct it if it does not fit. A thread that a
debugger has cannot be held. The pager then waits until each such thread is asleep, so that an earlier move is queued ahead of any later one.

**No call both takes a page away and leaves a marker.** These were judged by reading Linux 6.12, not built:

| way | why not |
|---|---|
| Write-protect the page first | Only a file's page leaves a marker when it goes. |
| Mark through the fork barrier, which an unread event does not hinder | It would mark whatever has taken the place. |
| Keep writers out by holding the mapping lock for reading | The marking queues behind them. |
| Stop the process for each eviction | Every stop disturbs calls, and a debugger prevents it. |
| Notice it: the kernel refuses the marker exactly if a change has begun since the move | (chosen) |

The map then notes the pages as unmarked, and the process is held before any event is read. They share the fate of a marked page in the
same range or mapping, and otherwise follow the events. Two questions can be left when there is no such page. If the range is still
registered, and a neighbour could have grown into it, the held threads show whether the call was an `mmap`, which then has failed. And
the parent's flags show whether a fork has wiped them.

## What the evidence does not cover

Three coincidences were first known by reasoning alone. All three could be provoked, and became bugs [183](bug-183-failed-munmap-took-an-unmarked-page.md),
[184](bug-184-two-moves-swapped-cold-pages.md) and [186](bug-186-fork-taken-to-have-wiped-pages.md). Each of those entries names the further coincidence that its fix does not cover.

## Cost

One `UFFDIO_WRITEPROTECT` for each run that is evicted, and a read of `pagemap` for each change that concerns cold pages. A fork copies the
markers. Moving cold pages now stops a process of one thread too, and so does any change that meets an eviction; unmapping cold pages no longer stops
any. None of this was timed.

## Tests

- `Outcome.*` plays random calls and a fork on a model of the kernel, and demands every page in parent and child. The test that it replaces let a
  child lose pages.
- `expect_pass` now fails on any lost page, read or not, and in CI on `NOT TESTED`. No hazard of private memory accepts `SIGBUS`.
- `test_a_new_mapping_gets_no_old_pages_though_it_is_registered_too_soon` failed 3 times of 3 on b583d3d, with `cannot tell whether`.
- `test_a_change_may_come_between_an_eviction_and_its_markers` stalls the pager at that moment.

The review's three programs each held four times, three of them on crowded cores. `model SEED 144 8 625` passed 222 runs of 222 with no lost page,
three to five at a time on three cores, over six successive builds. Seed 856360051 had 31 of them, and 931383340 had 31. On Linux 6.12 with cgroup v2,
13 hazards of layouts and forks and a shorter model each passed once.

After the second attempt at bugs 64, 78 and 98, the same model passed 41 runs of 42, over four successive builds, two to four at a time on three crowded cores. Seed 856360051 had 13 of them, and
931383340 had 15; in 14 the pager was made to act as on Linux 6.12, and 8 were of the last build. No run had a wrong or lost page. The other, seed 180541515, was still at work when its 120 s
ended, at a load of over 100 and with page-outs waiting for the disk. It was not run again.

On 7fd321d, three at a time on two cores of a machine at a load of 110 to 190, 24 runs passed and 36 were still at work when their 120 s ended. Their logs show passing stalls, and no wrong or lost page.
On 99e796d, two at a time on those cores, 18 of 18 passed, and on 1979623, three at a time on four cores, 24 of 24.

On 32d0031 and 96e660c, each on two cores that other tests shared, at loads of 100 to 500, 714 runs were made. 664 passed within 120 s. 21 were cut off then, and two at 300 s; their logs show no wrong or lost page.
27 that were given longer, to tell a late run from a stuck one, passed late. The two seeds above had 43 and 44 of the passes. With all the runs before, over 1,000 have passed, though on many builds and not on one.

On crowded cores, `others_discard_while_many_threads_fault_with_a_signal_pending` now takes two to three times as long. We did not find out why.
