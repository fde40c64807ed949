# State that outlasts the process

**The problem.** A swap server that dies must not take the host's swapped pages with it, and an upgrade must be the same
path. The volume's keys, page table and stripes were on its heap. That table also had a leaf of 5.6 KB for each 256 page
numbers, so scattered pages cost 34 to 138% of their size. [The format](../docs/state-format.md) is the result.

## Where the entries live

| option | bytes a page | |
|---|---|---|
| A flat array by page number, with a redo record for torn entries | 26 to 4,100 | Computed, not built. A ramfs cannot punch holes, so nothing is ever given back. |
| A lasting hash table by page number | 30 to 50 | Computed, not built. Growing it and deleting from it move entries, and each move must survive a kill. |
| A log of changes, with checkpoints | 52 or more | Computed, not built. It holds everything twice. |
| **A file for each stripe, by cell, and an index on the heap** | 26 to 33 | One bit commits a page, and unlinking frees the memory. |

The index has a shard for each 65,536 page numbers: a hash table of 6-byte slots, or a plain array once that is no larger.
Holes in stripes now cost 22 bytes each where they cost 4, so the 1% rests on compaction.

## A revival

`spillway_sim revival --state /dev/shm/x`, 32 GiB, five revivals each, on 3 cores of a machine with a load of 40 on 32.
The state is real and the donors are simulated, so calling them is not in these times.

| page numbers | metadata | page by page, ms | in bulk, ms (two sets) |
|---|---|---|---|
| dense, in order | 0.65% | 474 to 497 | 335 to 383 |
| dense, shuffled | 0.65% | 1,406 to 1,559 | 426 to 518 |
| one in 3, shuffled | 0.73% | 2,112 to 2,223 | 515 to 793 |
| one in 500, over all 16 TiB | 0.75% | 5,193 to 5,743 | 854 to 1,776 |

In bulk means that each shard is counted and sized first, and slots are prefetched. I had guessed 150 to 300 ms without that.

## The hot path

It is a little slower, since a lookup has one more cache miss and a commit has two hashes. The table alone, 8 GiB, ns a page, three alternating runs:

| | before | after |
|---|---|---|
| commit, 64 neighbours | 36 to 47 | 61 to 75 |
| find, 64 neighbours | 19 to 23 | 22 to 29 |
| commit, at random | 168 to 405 | 301 to 602 |
| find, at random | 227 to 333 | 332 to 546 |

A page costs 1,600 ns or more in all, and end to end the difference is lost in the noise. `spillway_bench library`, 1 GiB, the same two donors
without disks, MiB/s, median and range of seven alternating runs on that busy machine:

| | before | on the heap | in a folder |
|---|---|---|---|
| read 4K | 104 (86 to 123) | 106 (83 to 116) | 112 (96 to 123) |
| read 4K x32 | 613 (509 to 750) | 549 (467 to 765) | 602 (518 to 718) |
| read 256K x8 | 1305 (1154 to 1782) | 1371 (1005 to 1728) | 1400 (1142 to 1719) |
| write 256K x8 | 327 (249 to 757) | 307 (265 to 725) | 585 (304 to 686) |
| write 4K | 31 (25 to 38) | 28 (25 to 36) | 29 (16 to 35) |
| write 4K x32 | 299 (263 to 360) | 316 (270 to 388) | 295 (269 to 366) |

## Smaller choices

- **Epochs** rose with each call. At 90 stripes a second and four probes each, 32 bits last 138 days, and the last epoch frees every slab.
  The wire has no more bits, but a donor admits an equal epoch and still closes the earlier connection. So it now rises by the clock, and at each revival.
- **The agent goes by a marker with a random name,** not by the folder: one that is deleted and made again is another volume.
- **Local slabs are cleaned up by a link to that marker,** not by the agent's records, which reach the disk late and only for volumes with donors.
- **Only damage is kept of a member's condition.** The donor's welcome says the rest.

## What failed

The checksum of the live cells began at zero, so a stripe's file that was zeroed from there on passed for an empty stripe, and its pages would
have read as never written. Writing a test that spoils every byte showed it.

The simulator kills only between events, so a unit test single-steps a child through commits and revives its files after each instruction.
Revivals have their own seeds, from 1,000,000,000 on, so that the earlier seeds draw the same faults as before.
