# Bug 111: parked copies used up the quota that their own repair needed

Status: fixed. Found by: an independent tester. It came with the fixes of bugs 12 and 23.

**How it showed.** With two donors and no local disk, one reclaim or restart left a volume degraded for good, and its writes hung.

**Cause.** A host with more than `host_park_limit` parked was lent nothing, and a parked slab is released only after its repair.

**Fix.** A volume that has parked slabs there may lease on, until its host holds that limit and one offer, or two slabs more than when it
passed the limit.

The borrower's own quota did the same once `borrow_limit` had been lowered to far less than a diskless volume held. What was leased
under an earlier limit may now be replaced.

**Cost.** One host may take two more slabs of a donor's disk than before. A repair no longer brings a volume down to a lowered limit,
and while a diskless volume is over it, its page-outs wait.

**Tests.** `ParkedCopiesLeaveRoomForTheirOwnRepair`, `StopsNoRepairOnceLowered`.
