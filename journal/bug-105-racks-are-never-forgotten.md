# Bug 105: a volume counted racks that no longer existed

Status: fixed. Found by: an independent tester. It came with the fix of bug 6.

**How it showed.** After the only rack had been renamed, a running volume stayed degraded, and without a disk its writes hung.

**Cause.** The set of racks that it had heard of only grew.

**Fix.** It keeps the rack that each host named last, and counts only hosts that are still candidates. One that has merely failed still is.

**Cost.** A name for each donor that the volume has called.

**Tests.** `ANameThatNoHostUsesAnyMoreIsForgotten`, `OneThatIsNoLongerListedIsForgotten`.
