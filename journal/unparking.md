# Bringing parked slabs back in place

**The problem.** A parked slab took no writes and never returned to memory. Its pages had to be copied to a new slab, and a new slab
needs room on its donor's disk. With disks that hold about what their donors lend, and no local disk, one 17 s cut or one reclaim
by all parked everything and stopped writes for good.

## Options

| | |
|---|---|
| Keep spare disk for repairs | Donors would lend less, and the whole volume would still be rewritten through the borrower. Not built. |
| The donor unparks by itself | It would serve older borrowers too. But a donor cannot know that a stripe's other member is dead or has no memory, and would spend on it the memory that the repair needs. Not built. |
| The volume asks | Chosen. It asks only where the stripe would be whole, and knows which repairs to hold back. |

The request is a keep with a new flag, because a donor of protocol 5 hangs up on an unknown kind and ignores an unknown flag. It is answered
at once: a reply that waited for a slow disk would make the donor look silent. So the volume keeps no record of its requests, and repeats them.

A disk slab used to refuse all saves once they had been abandoned. Left so, no write to a returned slab would have been acknowledged.

## Figures

The figures are single runs of `spillway device` with two copies, all hosts on five cores of a busy 32-core machine.
Donors' disks are tmpfs, and the client is at peak load.

| four donors, 840 MiB live, 512 MiB of memory and of disk each | before | after |
|---|---|---|
| writes a second, before a 17 s cut and in the 20 s after it | 11,638, then none | 7,515, then 7,962 |
| the same around a reclaim by all | 4,624, then 29 | 6,403, then 5,589; the longest took 0.76 s |
| degraded after 20 s | all | nothing, and no page was rewritten |

| 1 GiB live, ample room, a reclaim by all | rewritten | whole after |
|---|---|---|
| all old | 799 MiB | 8.0 s |
| all new | 164 MiB | 5.5 s |
| an old borrower | 800 MiB | 6.8 s |
| old donors | 813 MiB | 4.8 s |
| two old donors of four | 804 MiB | 6.3 s |

Every page read back right, and no donor hung up. The times are within this machine's noise of each other. Repair joins in after 3 s, which is why
something is still rewritten.

## Torn slabs (bug 362)

The slabs of a restarted agent are torn: nobody knows that they are current. At first they did not return, so in the first setting above a restart of all four agents
still stopped writes. Now a volume that can find no new stripe asks for them too. They stay marked as damaged, so their stripe takes no writes, until the
`StripeChecker` has read each live row from every member and found every seal and parity right. A change in any member's standing meanwhile voids the check.

Checking before the return would spare a stale slab's memory. But a second restart leaves a torn slab torn, so nothing would show that the check was out of date.

## What remains

A slab that fails the check, as after a power cut, and one that is gone have since been [repaired in place](bug-362-no-repair-in-a-full-pool.md).

**Tests.** `tests/unit/unparking_test.cc`, and `DirectDisk.SavesAgainAfterSavesWereAbandoned`.
