# Bug 111: parked copies used up the quota that their own repair needed

Status: partly fixed. Found by: an independent tester. It came with the fixes of bugs 12 and 23.

**How it showed.** With two donors and no local disk, one reclaim or restart left a volume degraded for good, and its writes hung.

**Cause.** A host with more than `host_park_limit` parked was lent nothing, and a parked slab is released only after its repair.

**Fix.** A volume that has parked slabs there may lease on, until its host holds that limit and one offer, or two slabs more than when it
passed the limit.

**Cost.** One host may take two more slabs of a donor's disk than before.

**Left.** The borrower's own quota does the same if `borrow_limit` is lowered to far less than a diskless volume holds: after a donor's restart
it stays degraded until the limit is raised. No page is lost.

**Tests.** `ParkedCopiesLeaveRoomForTheirOwnRepair`.
