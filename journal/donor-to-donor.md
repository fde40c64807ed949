# Three copies in memory, and donors that copy slabs to each other

[The donors' side](peers.md) of this design is built. Its figures come from a model with an ideal scheduler, and are best cases; only those in the first section are measured.

**The problem.** Every page-out waits for two donors' disks. At the target's rates that is 26 TB a host a day, twice the wear of local swap, and disks of 250 MiB/s halve paging.
And every repair passes through the borrower, so a lost rack takes 13 s.

## Whether the hardware allows it

| had to hold | aim | measured |
|---|---|---|
| Whole programs, with three copies acknowledged from memory | no slower | Slowdowns of 1.72, 1.65 and, on a busy host, over 2.1; against 1.78, 1.75 and 1.92 written through, on other machines |
| One donor sends slabs, with a tag on each frame | 2.5 GB/s | 3.4 to 4.0 GB/s on one thread |
| One donor checksums each row | 2.5 GB/s | 4.0 to 5.7 GB/s on one thread |
| Freeing 40 GB of shared memory | under 1 s | [0.04 s on huge pages; 0.8 to 1.4 s on small ones](freeing-slabs.md) |

**Method.** `spillway_bench sending`: one thread tags 4 GiB in frames of 256 KiB, with the donor's own tagger, and sends them over loopback to four threads that check each tag. It then tags each row of 4 KiB.
Linux 7.3, a busy 2.1 GHz Xeon, real-time priority. Loopback makes the sender do part of the receiver's work, but has no driver and no small packets, so a real card may differ either way.

| GB/s on one thread | runs |
|---|---|
| sending without a copy, as donors do (`--splice`) | 3.98, 3.99, 3.36 |
| sending with a copy | 2.78, 2.88, 2.78; an earlier form, with one call a frame: 2.26, 2.41, 2.33 |
| checksumming rows | 4.0 to 5.7, in eleven |
| in FIPS mode (`--approved --splice`): sending, checksumming | 1.08, 1.14 |
| today's agent, serving untagged reads of 256 KiB to four `spillway_bench library`, at ordinary priority | 2.0 to 3.8, by half-seconds of three runs |

So the design can go on, with three things to mind.

- The aim takes two thirds of the donor's one loop. A donor that is a source and a witness at once manages about 2.2 GB/s of each (computed), and serves page-ins on the same thread. Checksums, and better the sending too, belong on workers.
- FIPS mode misses the aim on one thread. At 1.2 GB/s the model still has no late reclaim when a tenth of the fleet reclaims, but a third are late when 30% do, with slow disks.
- The receiver's cost, and its first touch of a new slab, were not timed.

## The choice

2,400 hosts in 60 racks, with 20 TB out. A host moves 2.5 GB/s.

| computed | today | 2 in memory | **3 in memory** | 4+2 | a copy and 4+1 |
|---|---|---|---|---|---|
| TB borrowed, of 215 idle | 40 | 40 | 60 | 30 | 45 |
| uplinks used | 20% | 20% | 39% | 64% | 25% |
| TB to disk, a host a day, in calm | 26.6 | 0 | 0 | 0 | 0 |
| seconds until whole after a lost rack | 14 | 3.7 | 3.7 | 7.2 | 4.6 |
| losses a year | at most 0.3 | 0.06 | under 10⁻⁶ | under 10⁻⁵ | under 10⁻⁵ |
| late reclaims when 10% of donors reclaim | 0 | 0 | 0 | 0 | 0 |
| when 30% do, with disks of 125 MB/s and 1 GB/s | 0 | 34%, 8% | 0, 0 | 30%, 5% | 35%, 12% |
| when all do | 0 | all | all | all | all |

With three copies an ordinary reclaim waits for no copying. With two, every slab must be copied by the deadline. Codes save memory, which this fleet has, and spend uplinks, which it lacks.

**What it gives up.** A reclaim can be late, though it never costs a page, when about a third of all donors reclaim at once, or when a donor is cut off. One copy of everything must then reach a disk,
and no design that spares the disks avoids that. `protection = "2"` would go on writing through.

## How it works

A stripe has three seats, in three racks. For each seat the borrower names five heirs beforehand, in a charter that the volume signs.
A donor that wants to drop a slab seals it, takes a ticket, and asks the other holders. A holder says yes if it has a whole copy, and is staying or has a higher ticket. With yes from two racks the slab is dropped,
and an heir pulls it from a holder that stays, and checks it against a second holder's keyed checksums. With no yes, the heirs race the disk.

Of all that ever drop, take the one with the highest ticket. Those that told it yes have higher tickets, or will have, so they never drop. The lowest ticket gets every answer, so there is no deadlock.

| a simpler form | fails because | so |
|---|---|---|
| Unordered promises to stay | Two or three that reclaim at once all drop.* | Tickets. |
| Only the leaver is fenced | A write in flight lands on the source after the copy, and the heir lacks it.* | Source and witness are sealed for good. |
| Two of three acknowledge a write | The third is counted on, and lacks it.* | All must. |
| Answers are kept | A donor that was paused reuses old ones.* | They belong to one ticket. |
| Tickets live in the process | After a restart too many drop.* | They last as long as the bytes. |
| A copy counts once begun | It breaks off.* | Only a whole copy says yes. |
| The heir trusts its source | A damaged source spoils every heir.* | A second holder is witness. |
| One yes is enough | One bad copy and one routine reclaim lose pages. | Two, until 1.5 s have passed. |
| Slabs end with the agent | One bug or upgrade that restarts all agents loses every copy. | They lie in shared memory. |
| Leavers forward to their heirs | A borrower that wakes after the forwarders have died cannot find its pages. | Heirs are named beforehand. |
| Copy first, then drop | A rack's uplink moves 1.2 GB a host in 1.5 s, not 4.5. | Drop first; those that stay send. |

\* Spin finds this failure when the rule is taken out of a model of one stripe. With all the rules, two copies remain in up to 18 million states. Finding, freeing, leases, racks and progress are not modelled.

**Not worth building.** Repair that survivors order needs a second failure detector. Predicting pressure gains little when a drop takes one round trip, and the storms that are late would need 20 s of warning.

**The order,** each step safe by itself: ranges of versions and keys; slabs that outlast the agent; the charter and copying between donors, still writing through; three tiers and a reserve in place of grades; leaving by tickets; and last the default.
