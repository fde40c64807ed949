# Taking faults and sealing off the volume's lock

The pager's threads share one volume under one mutex. It was held to seal a batch, and for each turn
of the loop, which may send twelve batches of 256 KiB to two donors. A fault needed it only to look
its page up, but waited behind all that.

| option | |
|---|---|
| bound what a turn sends | a fault still waits for one send, and the mutex is not fair |
| a lock-free page table | needs deferred freeing of leaves, for a wait that is already short |
| **a second lock, held for one page** | chosen |

The `Directory` holds the page table and, for each column of each stripe, the slab to read. That is
a copy of what the stripes know, and may be a moment old, which is harmless: a wrong place fails the
seal, and the read falls back on the volume. Sealing moved to a `PageWriter` for each caller. Their
write numbers come in blocks from one counter, since a repeated nonce would break the cipher.

One thread reads a page through `Backing` every 100 µs while others page out flat out, to two donors
on loopback with no added delay. Five alternating runs of 1.5 s each: the median, and the range. The
32 cores had a load average of 65 to 78 from other work, which inflates the waits for a lock.

| | read p50, µs | read p99, µs | page-out, MiB/s |
|---|---|---|---|
| one writer, before | 420 (309-791) | 8,226 (6,706-14,094) | 773 (703-897) |
| one writer, after | 19 (18-20) | 263 (211-618) | 950 (797-963) |
| two writers, before | 975 (468-1,729) | 9,616 (9,485-12,455) | 728 (618-839) |
| two writers, after | 20 (19-53) | 567 (156-3,234) | 823 (565-1,011) |

Page-out gained little, and a second writer adds nothing: one thread still does all the sending.

Through a whole pager, on the same loaded machine, three runs each of `fault_timer 512 dirty N` showed
no difference beyond the noise. With one thread the p50 was 37 to 40 µs before and 34 to 39 after.
With eight, 15,000 to 32,000 faults a second before and 18,000 to 21,000 after.
