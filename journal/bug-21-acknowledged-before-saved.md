# Bug 21: reclaims on disks that had just turned slow lost acknowledged pages

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** A donor acknowledged what it had only in memory, up to what its disk had lately written in 0.8 s. If the disk
was then slower, the reclaim dropped the rest at its deadline. No budget can be right about a disk's future.

**Fix.** A donor [writes through](../docs/volume.md#writing-through) (`donor/write_through`): it acknowledges a write when
the disk has it. A reclaim then needs nothing of the disk. This is the default, since the fault tests pass with it: the
storms, the audit, the slow disks, and the simulated fleet. The old way is the setting `write_behind`, which keeps this bug.

**Wrong at first:** telling a volume of a slow disk after 20 ms, as before. Without a budget that is an ordinary queue, and
a simulated container ended up with 33 donors. After 200 ms it has 12; it used to have 16.

**Cost.** Every page-out waits for a disk, and every page is written to one for each copy. Page-ins are unchanged.
The figures were taken on four cores of a machine with a load average of 150 to 280, whose one disk was kept at its limit of
1.3 GB/s by other tests, with 4 ms in its queue. So they are nearer a worst case than a usual one; no quiet run was made.

| a device with three donors on that disk, three runs | `write_behind` | writing through |
|---|---|---|
| 256 KiB writes, 16 at a time | 146 to 199 MiB/s | 49 to 175 MiB/s |
| 4 KiB random writes, one at a time, median | 0.1 ms | 1.8 to 7.0 ms |
| the same, 64 at a time | 96 to 214 MiB/s | 16 MiB/s |
| a reclaim of all that one donor has | 0.20 to 0.56 s | 0.05 to 0.06 s |
| `matmul` at a quarter of its size and 20% over, slowdown, one run | 3.4 | 6.1 |
| a simulated herd on 60 hosts with a disk each (left: b583d3d) | 9.5 s | 10.0 s |

Scattered pages are not gathered, so a spinning disk will be far slower still. A donor whose disk fails takes no writes.
A slab that is parked on a hung disk cannot be read until the disk returns; an unsaved one used to be rescued from memory.

**Tests.** `unit/write_through_test.cc`, and `test_a_reclaim_keeps_a_paused_borrowers_last_copies_on_any_disk` in
`storm/test_slow_disk.py`. The simulator's referee no longer excuses a loss on a failing or hung disk, except in the quarter
of its seeds that write behind.
