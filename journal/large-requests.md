# Merged requests, and the bound on the queues

## The problem

Merging was turned off for [bug 363](bug-363-merged-reads.md): a lost page fails the reads that were merged with it. Before Linux 7.3, which joins neighbours above the block layer,
that left every read at one page. A sequential program in a 6.12 guest had 1.0 pages to a read without merging and 12.7 with it; on 7.3 it had 12 either way.
A trial of the paging policy ran five engines on Linux 6.18 at slowdowns of 1.27 to 1.29 with merging, and of 1.44 to 1.62 without.

Merging also fills the device's queue with more bytes. The kernel kills a container whose whole memory is under writeback, so that sum must have a bound.

## When to merge

| option | |
|---|---|
| Never | The cost above. |
| Always, with short answers | Not safe. With the fourth of eight merged pages lost, five fail on ublk and loop, and all eight on NBD. With merging left on, bug 363's second test fails. |
| Until a page is lost | Too late for the reads under way, also when the holders fail one after another. |
| **While every page has a spare copy** | Chosen. After one failure too few, merging is off before the next can lose a page. |

`ReadMerging` decides, within 100 ms of anything that wakes an area. It has two switches:

- **`nomerges`,** for each area by itself, since only its own pages can share a request. A page that is on local disk alone has no spare.
- **`vm.page-cluster`,** which used to go to 0 only once a page was unreadable. It now does so when a failure has used up a spare, which protects faults on 7.3 too. It is the whole host's,
  and renewals took four times as long at 0, so pages that were merely put on local disk do not count.

ublk now answers a failed read short, with the loop transport's code.

**Changing `nomerges` can freeze the queue:** new requests then wait until all in flight have ended. By their sources, Debian's 6.1.197 and 6.12.124 do not freeze for this setting. From memory, kernels of 6.11 to 6.18
without that fix do, and distributions carry such code back, so the version cannot tell. With one read waiting for silent donors, a freeze would stop every job's paging in that area. So on all kernels:

- The change is put off while writes lack room, while a request is a second old, and while pages are out of reach and any request is in flight. `vm.page-cluster` does not wait.
- If room runs out during a change that then takes 3 s, the waiting writes fail, and the kernel keeps their pages. No guest's kernel freezes, so this has not been run.

**What is left.** When all holders of a page fail at once, reads that were merged before the server knew can lose their neighbours, now on every kernel. So can reads ahead by advice while a change is put off.

**Neighbouring slots on one stripe.** The pages of one request go into one batch, and a batch to one stripe unless that fills up. So they are lost together or not at all. Slots that are written at different times
go wherever there is room. Tying a slot to its neighbours' stripe was not built: it would need room kept in every stripe, and fails in the case that matters, where that stripe is the lost one.

## The bound

It was 4 areas × 95 writes × 128 KiB by chance. Sixteen areas gave four times that, and only writeback throttling held it.

| option | |
|---|---|
| Hold writes back in the server | They are under writeback as soon as the kernel has queued them. |
| Fewer tags for more areas | Throttling takes its three quarters from the depth that the device was made with. On loop and NBD, writes could then take every tag from reads. |
| An I/O scheduler's limit on writes | A module more to require, and another step for each read. Not timed. |
| **Smaller requests for more areas** | Chosen. 128 tags × the size of a request × the areas is 64 MiB at most: 128 KiB for up to four areas, and 32 for sixteen. |

So 64 MiB holds by the queues' sizes alone. Throttling keeps a quarter for reads, which leaves writes 48. Swap cannot be turned on without `CONFIG_BLK_WBT`; the error and `doctor` now name it.
With the server stopped, 48 writers and sixteen areas, a 6.12 guest had 16 MiB under writeback, and 56 with requests of 128 KiB. Neither fills every area, since a thread stops at the first that is full.

Devices that an earlier release made keep their 128 KiB until swap is turned off, and `doctor` warns if that passes the bound. They do get merging. In guests, a server of 2642cefe with eight areas was replaced under four programs
that check their pages, and the new one was then killed: on ublk and loop (6.12), and on NBD (6.1). No page was wrong.

## Wrong guesses

- That a lower `nr_requests` would keep tags for reads on Linux 6.1. It does the opposite: see [bug 1410](bug-1410-writes-take-every-tag.md).
- That 24 writers would fill the queues. The first test of the bound passed on queues four times too large.
- That requests of more than 128 KiB would be faster. [They are not](large-transfers.md).
