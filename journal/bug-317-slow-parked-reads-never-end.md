# Bug 317: reads of parked slabs on steadily slow disks never ended

Status: fixed. Found by: an independent tester. No page was lost.

**How it showed.** Both holders had parked a scattered volume, on disks that do 100 reads a second. With four clients reading, no page arrived after the first 25 s, though the disks kept reading.

**Cause.** With eight disk reads under way, a donor took no more requests on that connection, not even a ping. After 4 s of silence the volume hung up and asked again.
The disk went on with the old reads, for nobody, and the new ones waited behind them for as long again.

**Fix.** The donor keeps further reads in a queue ([at first 256](bug-332-full-read-queue-is-not-heard.md)), and goes on hearing and answering other requests. It starts none while 64 KiB of replies are unsent, so its buffers are as small as before.
A volume still hangs up on a read that is 20 s old. But if that donor has parked slabs, the reads of each further call get twice as long, up to 640 s, until the donor owes nothing.

More patience with silence would not have done: a donor that takes no requests hears no renewal, and ends the lease after 15 s.

**Cost.** More memory for each connection of a hostile borrower. A reclaim used to let 64 of one connection's reads wait for the disk, and now eight do, as at other times. A donor whose disk hangs is no longer
taken for silent, unless its queue is full. A hostile donor that claims to have parked can keep a read for longer before it is hung up on; other copies are read meanwhile. Nothing was timed. The protocol is unchanged.

**What remains.** A disk must end one read of up to 256 KiB in about a minute. Below that, reads can wait until it is faster.

**Tests.** `ParkedReads/SteadilySlowDisks.CostOnlyTime`, with 3, 6 and 25 s for a request. All three fail without the fix. The promise check's `slow_parked_reads` held in its one run.
