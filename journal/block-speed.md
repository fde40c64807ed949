# The block layer's speed

What matters to a job is a lone read's wait, also beside writes; then the rate of small requests.
`make bench-block` times those with fio on a kernel device. The roofline is the same transport with a server that
does nothing, plus one raw TCP exchange.

All figures: a loop device, Linux 7.3, five cores of a 32-core EPYC virtual machine **whose load was 20 to 50**, two
copies, 10 µs, `--no-disks`, and a real-time server (`chrt -r 1`) unless said. They are medians of five to nine runs
in turn, with the range. Identical programs differed by up to 40% and now and then fourfold, so only large effects count.

| | server does nothing | the volume |
|---|---|---|
| read 4K, p50 µs (raw TCP: 25) | 107 (100-115) | 153 (138-161) |
| read 32K | 120 (103-136) | 187 (177-206) |
| read 4K, one every 2 ms | 261 (230-338) | 514 (371-553) |
| read 32K beside a stream of writes | 561 (545-610) | 305 (163-436) |
| read 4K x32, MiB/s | 228 (51-637) | 129 (105-237) |
| write 4K x96 | 351 (220-582) | 207 (173-307) |
| write 128K x16 (raw TCP: 5,052) | 2,931 (2,524-3,256) | 420 (396-468) |

A lone read is 1.16 times its roofline. Most of that is probably two wake-ups of halted virtual processors, for the
loop driver's worker and for the reader. Large writes are far from theirs: the one thread is busy with the cipher
(a seal, and a tag for each copy), and with the kernel's copying and pinning of pages.

## Kept

| change | alone, before | after |
|---|---|---|
| Run the soft interrupt after replying | read 4K: 403 µs (342-461) | 157 (153-228) |
| Writes in slices, with a pause for reads | read 4K beside writes: 4,014 µs (889-4,620) | 354 (249-449) |
| | those writes: 461 MiB/s (382-594) | 344 (269-379) |
| | beside bursts of 2 MiB, p99: 3,850 µs (807-4,620) | 1,548 (995-2,007) |
| | writes alone: 440 MiB/s (408-462) | 420 (396-468) |
| Poll after a read, for as long as that has been paying | read 4K: 218 µs (218-224) | 157 (153-228) |
| Count pages in flight instead of scanning requests | 128 in flight, a store that does nothing: 800 ns a request | 183 |
| Take requests' records from a pool | 2 allocations a request, 178 ns | none, 208 ns; but no lock on the heap that all areas share |

**The soft interrupt** was a surprise: real-time priority made reads 2.5 times slower. A loop device has one queue, so
the kernel ends its requests in a soft interrupt on the processor that replied, and `ksoftirqd` got that
processor only when the server stopped polling.

**Slices.** Sealing each write as it came put a read behind 2 MiB of work. Slices of 128 KiB alone took its wait from
3,326 to 856 µs, since a read takes three turns of the loop and each had a slice. A pause while a read is in flight
took it to 293. One set of runs showed no gain (272 before, 676 after); in it the server that does nothing had a p99 of up to 53 ms.

Scattered writes needed no work: the volume already gathers all that one turn gives it into one batch.

## Not kept

| | |
|---|---|
| Replies in one `io_uring` call | Read 4K x32 went from 186 to 224 MiB/s at normal priority, where each reply is a switch to `ksoftirqd`. At real-time priority, 273 to 219. |
| Polling up to 500 µs while a read is in flight | A read every 2 ms: 561 to 432 µs. Under polars the server took 16 s of processor time for 11, and the job 23 s for 21. |
| At most 256 KiB of writes in flight while there are reads | 741 µs for 963, within the noise, and it would starve writes to slow disks. |
| `rq_affinity` 2; `iostats` 0 | 148 µs for 148; 108 for 104 (normal priority; the latter with the server that does nothing). |
| Writeback throttling off | Polars 20.4 s for 20.5, and [reads need it](loop-over-fuse.md). |

Not tried: FUSE over `io_uring`, which is off unless a parameter of the whole machine is changed; requests of more than
128 KiB; fewer copies. FUSE's copy is 9% of the thread under large writes and the cipher needs it; the seal's own is 4%.

## Under real jobs

Single runs at a fifth of full size, 20% over, with job, server and donors on the same five cores. Duckdb's reads average
7 KiB and polars' 18; writes average 54 to 71 KiB. A read took 400 to 650 µs on average. Under duckdb a quarter of the server's
time went on sleeping and waking, and 13% on the cipher.

| polars (9.8 s unconstrained) | seconds | server's processor seconds | mean read, µs |
|---|---|---|---|
| polling as for a whole program that waits | 20.4, 23.5 | 13.5, 17.2 | 471, 533 |
| no polling for requests | 21.4, 28.6 | 11.0, 13.7 | 589, 512 |
| polling as for one thread of many (kept) | 22.1, 27.9 | 11.6, 10.3 | 574, 477 |
| and slices (kept) | 20.5, 22.0 | 11.3, 10.2 | 484, 409 |
| and one area in place of four | 17.9 | 8.1 | 373 |

The machine's load reached 97 during the second runs. One area's thread stays awake where four keep falling asleep; that
is a lead, and wants a quiet machine.
