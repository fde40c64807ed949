# The rate of large transfers, and the way of a lone page

The paging policy sends out 2 MiB at a time, and fetches as much. One at a time, such writes reached about 340 MiB/s and reads 1,000, where a server that does nothing carries over 3,000.
**That gap is still there.** One change was kept, which saves donors' time. The rest of this file says what bounds the rate, and what else was tried.

Method: `python3 -m bench.block`'s patterns; Linux 7.3, one loop device, two copies, 10 µs. Client, server and donors shared four processors of a Xeon virtual machine **whose load was 40 to 70**, and one disk.
Builds took turns in 5 to 11 runs of 250 ms. Figures are medians, with the range. Identical builds differed by up to a quarter in rate, and by less in processor time. No job was timed, and neither was Linux 6.18.

## Kept

| each alone | | before | after |
|---|---|---|---|
| [Merging](large-requests.md) | 32 neighbouring 4K reads at once, MiB/s | 253 (232-287) | 509 (338-534) |
| | the server's µs a page for them | 11.8 (11.3-12.9) | 7.4 (7.2-7.8) |
| | the same writes, MiB/s | 94 (86-103) | 112 (105-117) |
| | the server's µs a page for them | 14.5 (14.1-15.3) | 9.9 (9.5-10.1) |
| A disk thread keeps its buffer until 50 ms after its last use | donors' µs a page, 2M writes | 8.6 (8.1-10.2) | 7.1 (6.6-7.9) |
| | the same, for those 32 writes | 19.9 (12.9-23.0) | 12.9 (6.8-14.5) |

With both, against 2642cefe: 2M writes 295 (229-346) to 340 (245-381) MiB/s; four at a time, 409 (286-508) to 362 (303-490); 2M reads 1,079 (972-1,227) to 1,167 (1,056-1,299); a lone read 54 to 55 µs.
All of those are within the noise. In a quieter minute the writes had 430 MiB/s and the reads 1,660.

## What bounds it

One area's thread does all the work for a 2 MiB folio. By `perf`, with donors that do not write through:

| a write: 4.4 µs a page, so 900 MiB/s at most | | a read: 2.0 µs, so 1,950 MiB/s | |
|---|---|---|---|
| sending two copies, with loopback's delivery | 25% | receiving | 23% |
| sealing, and its copy | 23% | FUSE's copy, which pins page by page | 21% |
| two tags | 21% | opening the seal | 12% |
| FUSE's copy | 16% | the volume's own code | 10% |

The thread is busy over 95% of the time at depth, and no part is over a quarter. Written through, a lone 2M write takes 4.5 ms in place of 2.7, since one disk thread saves a slab's pieces in turn.
So more needs several folios under way in different areas, or acknowledgements from memory.

## Not kept

Commit 7165fa6f has all but the first behind knobs.

| | before | after | why not |
|---|---|---|---|
| Requests of 512 KiB, with 32 tags for the same bound | 2M writes 427 (287-438) MiB/s; reads 1,657 (1,492-1,770) | 430 (270-454); 1,689 (1,410-1,801) | No gain: the cost is by the page. Scattered reads would have a quarter of the tags. |
| Reads of one slab share a frame | Scattered 4K reads, four areas: 214 (193-284) MiB/s; one area: 623 (529-640) | 218 (192-239); 726 (679-753) | A second set with one area had 383 and 483 for identical builds, and 468 for this. Its clear gain was for neighbours, which merging now joins. |
| One tag for all copies (a bound: the second was left out) | The server's µs a page: 4.6 (4.1-5.1); from memory, four at a time: 687 (651-800) MiB/s | 4.3 (4.0-4.8); 858 (742-1,012) | Written through, no faster. It needs a key that donors share, and so a change of protocol. Worth another look with three copies from memory. |
| Sealing straight into the buffer that is sent | 4.6 (4.1-5.1) µs | 4.6 (4.1-5.2) | No gain; the cost seems to be the cold buffer. |
| Donors save straight from the slab | Donors' µs a page: 6.7 (6.4-7.9); 460 (369-465) MiB/s | 5.4 (5.2-6.7); 538 (341-566) | A hung disk would pin lent memory through a reclaim, and the bytes could change under the write. |
| Donors send replies in place | Donors' µs a page: 1.9; 2M reads 1,657 (1,492-1,770) MiB/s | 0.7; 1,514 (1,333-1,546) | Slower, and a paused borrower would pin lent memory. |
| Take 256 KiB from FUSE in a turn, and seal it while it is in the cache | 2M writes from memory: 680 (598-722) MiB/s | 669 (558-714) | Nothing. |
| Slices of 128 KiB for 256 | The server's µs a page: 4.4 (4.3-4.8) | 5.2 (4.8-5.4) | Worse. |
| Reads over 64 KiB do not pause writes | Both of 2M, from memory: reads 1,211, writes 365 (325-390) MiB/s | 1,040 and 548 (430-566) | The sum is the same. Written through it went from 1,315 to 1,460. Only a job can say which it prefers. |

Ordinary priority, shared frames and the shared thread were [tried again under jobs](page-path.md), and kept.

## An earlier study of the lone read

Of 2642cefe, on seven busy processors of an EPYC machine, with four areas and two copies written through. Its patch is not in this tree. Differences under 15% were noise.

A lone read took 280 to 360 µs, of which TCP was 17 and the cipher 0.3. The rest was four wake-ups: a halted processor takes 45 µs to wake, and a thread on one's own next to nothing.
A server that does nothing took 142. With no loop device the read took 190, and with the server asleep on the reader's processor and the donor polling, 66. That is the case for a ublk queue on each processor, which was not built.

| lever | before, after | |
|---|---|---|
| Ordinary priority | Bursts of reads 277 to 451 MiB/s, and their p99 18 to 5.6 ms | Lone reads the same, and 5 to 20% worse with every processor busy. Real-time priority is why four areas were slower than one. |
| One thread for all areas under light load | Reads back to back 251 to 193 µs | |
| One primary donor for all areas | 251 to 205 µs; 155 with that thread | It loads one disk and one link. |
| Polling for 1,200 µs, with those two | Lone reads 288 to 188 µs | It takes a core at each end, and gains nothing for faults over 1 ms apart. At real-time priority it once kept another thread waiting for 950 ms. |
| `rq_affinity` 2 | 625 to 743 MiB/s | Only at ordinary priority; otherwise 275 to 215. |
| Shared frames | Unmerged bursts 275 to 470 MiB/s; scattered 315 to 409 | Merging took the bursts to 1,400. |
| **All of those, and the kept buffer** | Lone read 283 to 177 µs; bursts 257 to 726 MiB/s | 2M transfers did not move. **Five engines gained nothing:** 1.68 to 1.79, for 1.75 to 1.92. |
| Acknowledging from memory | Lone write 662 to 402 µs; 128K writes 705 to 1,331 MiB/s | Donors' time fell from 11 to 4.4 µs a page. |
| No tags on writes | 705 to 757 MiB/s | A copy that is spoilt on its way would be acknowledged again. |
| A cache by slot in the server | Sequential reads 186 to 119 µs; rewrites among reads 215 to 129 MiB/s | A hit still pays for the loop device. |
| Recycled slabs | Filling 546 to 617 MiB/s | Small. |
| io_uring for sockets | 17.4 to 19.0 µs | |
| GCM for OCB; LZ4 before sealing | 2.5 times the cipher's time; 8.1 µs a page to save 38% | |
| The loop device without direct I/O | 315 to 46 MiB/s | |
| Huge pages for FUSE's buffers; a shorter pause to gather writes; no spinning for near timers | Nothing | |
| FUSE over io_uring | Not timed | It needs a setting of the whole machine. |

By the driver's source, ublk's zero copy would save nothing, since the cipher must see the pages. Its user copy would allow more tags in the same memory, for a system call each.
