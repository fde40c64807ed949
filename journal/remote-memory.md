# Remote memory, not remote disks

**The problem.** Writing through puts each page-out on two donors' disks before it is acknowledged. At the engines' 123 MB/s a container, that is some 25 TB a host a day,
and disks of 125 MB/s cut paging to a third.

**The aim** was a tenth of a byte to disk for each byte paged out, and under 10% lost to slow or missing disks on donors, with no lost page and no late reclaim.
**It is missed: no design does all of that, so donors still write through.** Two are settings, in place of [`write_behind`](write-behind.md).

| design | | |
|---|---|---|
| through | Two copies, each on its donor's disk too. | The default. |
| memory | Three copies or 4+2, acknowledged from memory. A recalled slab is released at once if a spare is left; others are saved or moved. | A large `unsaved_limit`. Releasing is `VolumeOptions::releases_spares`, which only the simulator sets. |
| bounded | A donor holds in memory alone only what its disk writes in 0.8 s, and writes the rest through. Two copies. | `unsaved_limit` |
| disk copy | One copy on the borrower's disk, and one in a donor's memory, which may drop it. | `disk_copy` |

To *lend* no more than the disk can give back in time would leave a donor 1.6 GB of its 90, and the fleet 4 TB of the 30 to 60 that it needs. So that bound is on what is unsaved.

## Simulated

One seed each, before copies were kept in the borrower's rack. Containers want 123 MB/s out and 216 in. Disks take 1 GiB/s unless it says otherwise.

| | through | memory, 3 | memory, 4+2 | bounded | disk copy |
|---|---|---|---|---|---|
| *24 hosts, 2 GiB a container* | | | | | |
| bytes to disk, for each paged out | 2.2 | 0 | 0 | 1.8 | 1.0 |
| bytes over the network, of which 1.75 are page-ins | 4.3 | 6.5 | 4.2 | 4.2 | 2.75 |
| MB/s out | 106 | 83 | 89 | 114 | 123 |
| with donors' disks of 125 MB/s | 35 | 83 | 89 | 33 | 123 |
| with none | 106 | 83 | 89 | | 123 |
| with 125 MB/s on the borrower | | | | | 64 |
| *one donor takes back all that 500 borrowers of 80 MB have; 50 are paused* | | | | | |
| seconds, or what is late at 1.6 s | 0.01 | **2.4 GB** | 0.99 | 0.28 | 0.10 |
| with disks of 125 MB/s | 0.01 | **4.7 GB** | **1.4 GB** | 0.60 | 0.10 |
| with none | **5.0 GB** | **5.0 GB** | **1.7 GB** | | 0.10 |
| *60 hosts, 6.7 GB a container* | | | | not run | no donors' disks |
| the fullest donor reclaims; a tenth of its borrowers are paused | 0.01 | **1.0 GB** | **0.5 GB** | | 0.10 |
| a tenth of the donors reclaim: seconds | 0.01 | **5.1** | **4.6** | | under 0.01 |
| and until protection is whole | 17 | 26 | **31** | | 11 |
| a rack is lost: the same | 18 | cut off | **35** | | 16 |

No run lost a page; the one that was cut off, for time, did not read its pages back. Under 4+2 that donor holds only a quarter of the 500's pages.

```
spillway_sim fleet --hosts=60 --racks=10 --containers=75 --volumes-a-host=1 --page-out-rate=117M --page-in-rate=206M \
    --protection=4+2 --unsaved-limit=1T --release-spares -- herd disks reclaim reclaim-tenth rack audit
spillway_sim fleet --hosts=600 --racks=15 --disk-copy --donor-disk-rate=0 -- reclaim-500 audit
```

## Real processes

`make bench-disk-costs`: a device, fio and seven agents on two shared cores of a busy machine, whose disk its host caches. Random 64 KiB writes, 16 at a time. Each cell spans three alternating
runs. Processors set most of these speeds, and like cases differ by up to two times, so only large gaps mean anything.

| | through | memory, 2 | memory, 3 | memory, 4+2 | disk copy |
|---|---|---|---|---|---|
| bytes to disk; bytes sent | 2; 2 | 0; 2 | 0; 3 | 0; 1.5 | 1; 1 |
| processor seconds a GiB, device and agents | 7.6 to 8.8 | 3.6 to 5.6 | 4.1 to 7.3 | 7.8 to 11.3 | 2.9 to 3.4 |
| a lone write's median, µs | 913 to 1,417 | 255 to 268 | 257 to 412 | 259 to 518 | 387 to 408 |
| MiB/s | 97 to 143 | 150 to 243 | 129 to 227 | 87 to 135 | 227 to 275 |
| with donors' disks of 125 MB/s | 118 to 119 | 267 to 300 | 187 to 241 | 138 to 211 | 152 to 276 |
| and the borrower's too | 118 to 130 | | | | 119 |
| with no donors' disks | 280 to 408 | | | | 288 to 295 |

No whole program was timed, and `disk_copy` was not run under the swap engine.

## Which faults, and how often

These are worked out from **assumed** rates, for 2,400 hosts. A host crashes twice a year, and is paused or cut off for an hour a year. A donor reclaims everything once a day, and a tenth
do so together once a month. A disk fails once in a hundred years, and has under half its speed 1% of the time. A repair takes 15 s. A donor serves 40 borrowers and shares stripes with 100 others.

| | a reclaim is late if | a year | a page is lost if | a year |
|---|---|---|---|---|
| through | only its donor is frozen | | both holders crash within a repair, and neither comes back with its disk current | at most 0.5 |
| memory | a tenth reclaim at once; or silent borrowers hold more than the disk writes in 1.6 s | 12; and up to 3,500, as disks get slower | two holders crash and a third reclaims or crashes, within a repair | 0.001 |
| bounded | the disk is slow while a borrower is silent | up to 35 | both holders crash within a repair | 0.5 |
| disk copy | the borrower knows that its disk has failed, and the cache can be neither parked nor moved in time | under 1 | that disk dies unnoticed, and one of ten donors reclaims in the minutes before the scrubber gets there | 0.3 |
| | | | a sector is unreadable when the cache has gone, at 10⁻¹⁷ to 10⁻¹⁶ a bit | 0.6 to 6 |

## The choice

**A tenth cannot be had with those promises.** If a borrower is paused and all holders of its pages reclaim, within 2 s the pages must be on a disk, or with other donors, who may be reclaiming too.
So all but some 2 s of a disk's work must be on a disk beforehand. Only pages that are rewritten within that allowance are spared, and the simulated containers rewrite theirs evenly.

- *Memory* is late where bca17be is not, in each of the reclaim storms.
- *Bounded* is in time, but spares a fleet's disks under a fifth. It suits donors that lend a few GB, or hosts that can wait. It needs none of the measuring and holding back that
  `write_behind` did, and unlike that it saves no page that stays hot.
- *Disk copy* is the best on nearly every figure, and halves the memory that donors lend. But it misses the tenth tenfold, and one bad disk and one ordinary reclaim lose pages, which by default they do not.

`disk_copy` also mends the two promises that [keeping every page](pages-before-room.md) cost. A donor with no disk is in time for a paused borrower. And a host that reboots, or never returns, leaves nothing on
donors after the 15 s of its lease. Neither guesses at a death, as bugs 20 and 113 did: a borrower that was only suspended reads its own disk. **By default both stay broken.**

## What went wrong, and what was not built

- A slab that was leased ahead has no write to mark it as a cache, and would have stayed parked. So the lease has the flag too.
- The flag that counts is on the write, since a leased slab can still end up in a stripe without local disk.
- Parking had never destroyed a slab, and the fair share's loop relied on that. The simulator's fifth seed crashed there.
- Of 1,000 seeds with `disk_copy`, none lost a page, and two had a late reclaim (2000000249, 2000000964). In both, the borrower's disk refused writes and no donor had room. Such a cache is now
  parked. The referee excuses lateness only if the donor's own disk is bad or slow too.
- Not built: a donor that hands a silent borrower's slabs to another donor. It would mend *memory*'s paused borrowers, but not a tenth reclaiming at once.
- Not built: writing only the cache again after a drop. Repair still rewrites the disk's copy too.
- Not built: saving unsaved pages when an agent stops in order. A tester who restarted all donors at once under `unsaved_limit` lost pages, visibly.
