# One slow disk among quick ones

**The problem.** Everything was parked, and the primary donor's disk did 2 MB/s. Reads and the repair kept going there, though each page had a copy on a quick disk.

**Causes.** There were three. The second and third showed only when the first was mended.

1. Of two parked copies, the one whose donor holds most was read. A donor that talks is not late, and hedges between disks wait a second, so nothing moved the reads.
2. The repair wrote to that donor too, which was as empty as any. Donors report a disk that holds up page-outs, but not one that holds up repairs. With a client that only read,
   the repair ran at the slow disk's pace.
3. A volume that had once found too little room stopped looking for quicker disks until it next needed a stripe, and a slow stripe takes long to fill.

**Choice.** The volume times its donors' disks and compares the members of a stripe. Hedging every parked read after 10 ms was not tried again: where all disks are busy
it only adds to their load, while a comparison then changes nothing. Having the donor report it would not have helped with older donors.

The figures are single runs of `spillway device` with two copies, all hosts on five cores of a busy 32-core machine.
1 GiB is live, and the disks are throttled loop devices.

| | before | 1 mended | all mended, with [unparking](unparking.md) |
|---|---|---|---|
| 2,000 reads and writes a second: whole after | over 46 s | 33 s | 10 s |
| a read meanwhile: p99, longest | 1,302 and 2,031 ms | 17 and 118 ms | 75 and 140 ms |
| 1,000 reads a second: whole after | not run | 89% degraded after 30 s (with unparking) | under 10 s |

On 240 simulated hosts with 4+2, a lost rack was repaired in 25.0, 25.5 and 27.0 s before, and in 27.5, 25.0 and 26.0 s after. One donor's reclaim went from 14.0 to 8.5 s.
A reclaim by a tenth of the donors was 1 to 2 s slower in each of three pairs of runs (12, 19 and 24 s before); the cause was not sought.

**What remains.** In the first seconds, before the volume knows the disk for slow, a page-out waited up to 2 s.

**Tests.** `tests/unit/slow_copy_test.cc`. Three of them passed without their fixes at first, because a simulated donor with a slow disk soon counts as late
or silent, and is avoided for that. They now keep it answering.
