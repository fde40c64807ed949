# Donors that copy slabs and leave stripes

[The design](donor-to-donor.md) has donors repair each other's slabs, and agree by tickets who may drop one. This is how the donors' side was built, and where it differs.

## What was left out, and why that is as safe

| the design has | the code has | because |
|---|---|---|
| Hosts named by their keys | Hosts named by address, with the volume's token there | A volume does not call its heirs, so it knows no key of theirs. A copy then lies under the volume's own token, and needs no new way to be read, listed or released. |
| One connection for each pair | At most one each way | A donor learns who is calling by calling the named address, and comparing the key there with the caller's. Its source address would fail on hosts with several, and [has been abused](bug-814-any-host-could-forget.md). |
| `find`, with counts of arrivals | The welcome, and notices | A connection that has not broken shows that there was no restart, and a reply that there was no arrival without a notice. |
| A signed release of a stripe | The owner's ordinary release, and `whose` | A holder that was missed asks when the lease runs out. |
| Every charter signed, and every copy sealed | Two kinds of custody | While only the volume orders copies, it can stop writing meanwhile, and its connection vouches for the charter. That saves 0.6 ms a stripe, and a repair strands no free rows. |
| A checksum for each row | One for each piece of 64 KiB | Doubts fit in 32 bytes. A row that differs has the volume check 128 KiB of a 32 MiB slab. |
| Drains and fair share by ticket | As before, by the volume | They have no deadline, and must not lower the protection. |

Copies cannot stay open once holders may leave. A holder that was only silent would miss later writes, return, and say yes.

## Leaving

A leaver seals its slab, draws a ticket and asks the holders that it knows. With yes from two racks it drops the slab and calls its seat's next heir.
If it is refused, another slab is tried for 250 ms; then heirs race the disk; at the reclaim's deadline, 1.6 s, one yes is enough. No volume asks for this custody by default.

**The model** is `tests/leaving/leave.pml`. It gained the volume's check of a doubtful copy, and with that a tenth rule: no write may be in flight during the check.
Otherwise a lying source acknowledges the write after the copy has been marked as trusted without it.
With four hosts the floor holds in up to 24 million states, and taking out any of the ten rules breaks it. The search with five hosts has not been run to its end since that rule was added.

**The referee** plays the same scene on the shipped donors, with restarts, cuts, pauses, and a crash or a liar, and counts good copies in their memory after every event.
In 60,000 seeds, with 116,000 drops and 65,000 copies, the floor held. Each planted bug breaks it:

| rule taken out | first seed |
|---|---|
| Tickets are ordered | 0 |
| All three acknowledge a write (in the referee, which plays the volume) | 14 |
| A doubtful copy says yes only to its source | 36 |
| Only a whole copy says yes | 72 |
| The clock outlasts the agent | 353 |
| Answers belong to one ticket | 501 |
| The source is sealed | 736 |
| A seal is for good | 1,330 |
| The witness is sealed | 8,074 |

**On real processes,** with 1,250 slabs of 64 KiB on three holders that have no disks, and all nine agents on two cores:

| who reclaims everything | takes | afterwards |
|---|---|---|
| one | 0.10 to 0.18 s | Three trusted copies of each, after 2.2 to 3.5 s. |
| two | 1.6 s; a third of the slabs go on one yes | Three copies of each, but in 85% of stripes one or two are doubtful, since their witness left. |
| all three | 1.6 s; at least 3 MiB each is late | Two or three copies of each; three in four stripes have no trusted one. |

The last two rows are bound by the heirs' checks of signatures, at 1 ms a slab. Doubtful copies say yes to nobody but their source, so until the volume has checked them, their next reclaim needs a disk.

A fixed 100 ms for answers was a wrong guess: with so many questions the last came later, and a tenth of the heirs were called early and copied without a witness. The time now runs from the holder's last answer.

## Traps that the design did not name

| | so |
|---|---|
| A blank slab at an heir, given the charter, would say yes. | Only a seat's first host takes such a charter from the volume. |
| Anybody can sign a charter with their own key and another's token. The heir would take that key for the volume's, and obey its release. | An owner that names another key has those slabs deleted. |
| Two donors that each hold a request until the other answers a ping wait for ever. | The welcome settles who is at an address. |
| A write that waits for the disk lies beyond the written end of its slab, and may yet be acknowledged. | The whole slab is copied then. |

## Upgrades

Eight hosts of 2642cefe (two copies, and three) or of 5f660645 (three) were upgraded one at a time, and a donor was wiped after each. An old and a new device had every answer checked throughout.
There was no wrong byte, no page on local disk and no failed fetch, and protection was whole again within 4.5 s each time.

## Speed

`bench/copies.py`, on two cores of a 2.1 GHz Xeon that was very busy with other work; loopback, three runs each. The aims were 2.5 GB/s from one donor, and reads within twice their calm p99.

| GB/s from one source to a sink that discards | runs |
|---|---|
| With tags, in pieces of 64 KiB | 2.17, 1.97, 1.86 |
| The same in pieces of 256 KiB, in turns with those | 2.00, 1.96, 1.87 |
| With tags, later | 1.68, 1.59, 1.60 |
| **Without tags,** in turns with those | 2.31, 2.57, 2.16 |

Larger pieces gained nothing, against the guess, and were dropped. The tag was 30% of the source's time, and repeats what the witness's checksum shows, so a piece has one only without a witness or when it is pulled again.
That checksum is worth nothing if the source or the network learns its key. The first version sent the key in the clear; it is now masked.

Sending in place would save another quarter, by the profile. It was not built: the kernel would keep those pages through a reclaim, for as long as a slow heir likes.

| the source's reads, p99 in µs | runs |
|---|---|
| calm | 228, 283, 222 |
| while it sends spare copies | 274, 537, 203 |
| while it sends last copies | 316, 225, 487 |

The source serves one piece for each turn of its loop, so a read waits for one at most. But both heirs and the witness shared one core, and drew only 0.4 to 0.9 GB/s, and the calm figure is mostly the wake-up of an idle donor.
At ordinary priority, beside compilers on its core, the p99 during copies was up to 4 ms. Neither aim has been shown on separate machines.
