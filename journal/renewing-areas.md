# Dead pages that no sweep can free (bugs 360 and 361)

**The problem.** Some kernels cannot be [swept](sweep.md). And on any, a page that was being written when its process died keeps its slot, in the
swap cache of a cgroup that the runtime has removed: 12 MB on 6.12 and 3 MB on 7.3, of a container of 24.

| option | |
|---|---|
| Drop an area that `/proc/swaps` shows as empty | Gains nothing: all its clusters are then free, and the kernel has discarded each. Not built. |
| Reclaim from the removed cgroup's parent | It takes from the living children alike. Not built. |
| `swapoff`, and the server drops an area that is not listed | An area can also be missing because its node was renamed, and that would cost live pages. Not built. |
| **`swapoff`, then `swapon` with a discard of the whole area** | Chosen. The discard is the kernel's own, and comes before any write, so the server needs no change. |

## When

A renewal moves every live page, and holds a process's lock on its mappings meanwhile. A running job makes dead pages all the time, so their
share alone must not start one. The agent keeps a bound on what *ended* containers can have left: their peaks, cut down at each look to what is in
fact dead. It renews when that has for 5 s been over an eighth of the live pages. So it moves a bounded multiple of what it frees.

## What was seen

| | |
|---|---|
| A cgroup is removed while its writes wait, on 6.12 and 7.3 | The slots were free within 7 s. |
| Guests of one processor without BTF, 40 MB live, on an overloaded machine | **Missed the 30 s, 3 of 3:** one area took 15 s. Donors and server shared that processor. |
| Two processors, 8 MB live, 6.12 | 25 s. That is too close for a test, so the guests' is not timed. `test_dead_pages.py` has the 30 s, on the machine's own kernel. |
| The development machine, 511 MiB live and 158 dead, with a first threshold of a quarter | No renewal, though that is a little over it. Probably the containers' counts added up to more than the slots in use, which now cap them. |
| The same with 516 MiB live, one area at a time | Some 50 MB/s, and unfinished 22 s after the kill. So half of the areas now go at once, which was not timed at that size. |
| `test_dead_pages.py`, 68 MiB live and 64 dead | Done in 17 s with its setting up, 3 of 3; 23 s one area at a time. |

## What is left of 360

The time grows with the survivors' pages. A container that ends while the agent is away is not noticed. With one area there is nowhere to move pages to.
