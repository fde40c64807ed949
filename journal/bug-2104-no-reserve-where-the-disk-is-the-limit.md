# Bug 2104: there is no reserve for repairs where the donors' disks are the limit

Status: fixed. Found by: an independent tester of the core.

**How it showed.** `park_limit` let each donor lend less than `lend`, and one volume filled the pool. One donor of 24 died, and its pages were still degraded 45 s later.

**Cause.** The reserve was taken only from free memory, so page-outs got the last places on disk.

**Fix.** Where the disk allows less than the offer, `reserve_percent` of what it allows is lent only for repairs.

**Cost.** Such a donor lends a tenth less to page-outs, as any other does.

**Test.** `DiskReserve.IsLeftToRepairs`.
