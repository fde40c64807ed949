# Bug 1201: one job's reads of unreachable pages stop every job's paging

Status: open. Found by: an independent check of the core.

**How it shows.** Under the swap engine, both holders of a job's pages fall silent while it scans them. A job that starts afterwards, and has no page there,
waits until they answer, though two other donors and local disk have room.

**Cause.** Reading ahead asks for more pages than an area's queue has places, which are 128. Reads that wait for their donors keep their places, and no other request reaches
the server. The kernel sends every job to that area in turn.

Since requests are [no longer merged](bug-363-merged-reads.md), 128 pages are enough.

**Tried.** The fetchers asked for 16 pages at a time, and waited while any swap device's `inflight` showed over 40 reads. Then at most 64 were stranded in 24 attempts, on ublk and NBD,
and the scan's test passed on NBD. It was not kept, for two reasons:

- Filling 512 MiB and scanning it four times under a limit of 128 took 7.2, 8.6 and 8.4 s in place of 6.6, 7.2 and 7.1, on the development machine. A guest of fixed speed on ublk showed no change.
- Faults alone still fill the queue. With many readers of a tmpfs file, the other job waited as before.

A read cannot give its place back without failing, which would lose the page. A deeper queue would only take more readers, and NBD's depth is the driver's.

**Tests.** `swap/test_stranded_scan` has both ways, and is expected to fail.
