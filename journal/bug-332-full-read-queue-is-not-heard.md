# Bug 332: a scattered volume got no pages from slow disks that others kept busy

Status: fixed. Found by: an independent tester. It was a gap in the fix of [bug 317](bug-317-slow-parked-reads-never-end.md). No page was lost.

**Cause.** A volume can ask for 4,096 pages at once, each in a request of its own. With 256 queued, the donor heard no more pings. The volume hung up after 4 s, and lost its place in the line each time.

**Fix.** The queue is bounded by its extents, at 8,192, which is twice what a volume's callers have running.

**Cost.** A hostile borrower can make a donor hold about 1 MiB for each connection, by estimate.

**Tests.** `ParkedReads.GoOnThoughThousandsWaitForOneSlowDisk` fails without the fix. In the tester's own case the scattered volume now moves, though slowly: 30 pages in 90 s, while each of the others got about 500.
It finishes once the disk is free.
