# Bug 1201: one job's reads of unreachable pages stop every job's paging

Status: fixed for reading ahead; open for faults. Found by: an independent check of the core.

**How it shows.** Under the swap engine, both holders of a job's pages fall silent while it scans them. A job that starts afterwards, and has no page there,
waits until they answer, though two other donors and local disk have room.

**Cause.** Reading ahead asks for more pages than an area's queue has places, which are 128. Reads that wait for their donors keep their places, and no other request reaches
the server. The kernel sends every job to that area in turn.

Since requests are [no longer merged](bug-363-merged-reads.md), 128 pages are enough.

**Fix.** The fetchers ask for 16 pages at a time, and wait while any swap device's `inflight` shows over 40 reads. Then at most 64 were stranded in 24 attempts, on ublk and NBD.

**Cost.** Filling 512 MiB and scanning it four times under a limit of 128 took 7.2, 8.6 and 8.4 s in place of 6.6, 7.2 and 7.1, on the development machine. A guest of fixed speed on ublk showed no change.
While one area has over 40 stranded reads, nothing is read ahead for any job.

**What is left.** Faults alone still fill the queue, if many threads wait: each takes up to eight places. So does a program's own `MADV_WILLNEED`.
A read cannot give its place back without failing, which would lose the page. A deeper queue would only take more readers, and NBD's depth is the driver's.

**Tests.** `test_others_page_beside_a_stranded_scan`. `test_others_page_beside_many_stranded_readers` is expected to fail.
