# Freeing the swap slots that the kernel does not discard

The kernel discards only whole free clusters of 2 MiB. When two containers paged together and one was killed,
62 to 100% of its pages stayed on the device. The promise is that they leave the donors within 30 s.
[The manual](../docs/sweep.md) has the result.

## How to learn that a slot is free

| way | tried | outcome |
|---|---|---|
| Turn a stale area off and on again | in guests | Needs no kernel layout. But it reads every live page and writes most again (10,351 read, 12,040 written), and OOM-killed an idle job in 8 of 12 trials with a deep queue. |
| Add up every process's `pagemap` | no | It misses tmpfs, memfds and the swap cache, so it would drop live pages. |
| An area for each container | no | The kernel chooses the area, and allows under 32. |
| `swap_slot_free_notify`, as zram has | read the source | Only a driver inside the kernel is told. |
| Trace each freeing | in guests | `mm/swapfile.c` has no tracepoint, and the function has another name in each of 6.1, 6.12 and 7.3. The kprobe for 6.12 could not be set on later kernels. What is freed between two servers would leak for good. |
| Copy `swap_map` by BPF | in guests | Works up to 6.18. 7.2 and 7.3 have none. |
| **Copy `swap_map`, each cluster's `table`, or both** | in guests | Chosen. In either, zero means free. |

Two cgroups paged to one area, and one was killed. The reader's slots in use were compared with the kernel's
count, and with the slots in the survivor's `pagemap`, of which it called none free:

| kernel | in use before the kill | after: by the reader | by the kernel's count | in the survivor's `pagemap` |
|---|---|---|---|---|
| 6.1.197 | 22,400 | 11,648 | 11,648 | 11,612 |
| 6.12.124 | 22,848 | 11,043 | 11,043 | 10,995 |
| 6.16.12 | 20,891 | 10,488 | 10,488 | 10,476 |
| 6.18.15 | 21,380 | 10,873 | 10,873 | 10,861 |
| 7.2.12 | | 11,929 | 11,929 | 11,917 |
| 7.3.11 | 21,381 | 10,596 | 10,596 | 10,585 |

Not run: 5.14, 6.19 to 7.1, and arm64.

## How to find an area's tables

The symbol `swap_info` gives them where the kernel has `CONFIG_KALLSYMS_ALL`: 23 to 44 ms under emulation. Otherwise a program
on the entry of `swap_show` notes them while `/proc/swaps` is read: 88 to 466 ms. Both worked on all six kernels. Both are kept, since
`kernel.kptr_restrict=2` hides symbols, and arm64 could not attach such programs before 6.4.

The development machine's own 7.3 lacks the symbol, and refuses to load the tracing program (`EPERM`). It is not swept, says so, and is not asked again.

## The race with new writes

The prototype copied the whole map on another thread, and so had to know which slots had been written since. Without
that it gave 343 and 1,847 wrong pages. Reading 512 slots takes about 50 µs even under emulation, so the area's own thread now does it, and submits the
discards at once. Nothing can come between, and no write needs a mark.

A bitmap of held slots would take 8 MiB of locked memory for 256 GiB. A hash of each 512 slots takes 512 KiB, and the store is asked
only about those whose hash has changed.

## Through the product

In emulated guests of one processor, two containers of 48 MiB paged together and one was killed. Donors were within the stated slack after 6 to 13 s,
and after 24 s on an overloaded machine, where some guests also ran out of time. With sweeping taken out, 6.12 still stored 66 MB after 30 s for a
survivor that had 45 MB in swap.

A planted bug that kept using a reading for a second gave `SIGBUS` in the test of hard paging. One that used it 20 ms late lost nothing, probably because
writes take longer than that in a guest. So narrow races are left to the unit tests.

## Wrong guesses

- "Where a kernel has both, `swap_map` is the truth." It is in 6.18, but nothing says so of a kernel that is half way to the tables. Now either keeps a slot.
- "A cluster that disagrees with its count can be read again until it agrees." On a kernel that we misread, that waits for a coincidence. Now the count is read
  before and after, and no other cluster is believed until that one adds up.
- The test first allowed for all of `SwapCached`, and so one run on 7.3 met its bound with no sweep at all. It now allows only for what the survivor can have there.
- "A dead container's slots are free." Not those of pages that were being written: two runs on 6.12 kept 8 and 11 MB too much. They sat in the swap cache of the removed
  cgroup. `run` and `attach` now reclaim an empty cgroup. With donors paused during the kill, that took the swap cache from 12 MiB to nothing.

On Linux 6.1 with cgroup v1, `run` never reclaimed its empty cgroup, and the test of that failed twice, with 2.3 and 2.5 MiB left. It went by the
count of the swap cache in `memory.stat`, which seems to be missing there. It now goes by the anonymous lists too.
