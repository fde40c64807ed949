# Bug 982: with no local disk, writes waited while only the own zone had room

Status: fixed. Found by: an independent check of the fix of [bug 809](bug-809-both-copies-in-the-own-zone.md), which caused it.

**How it showed.** With `disk_limit = 0`, the only other zone's donors died, or lent nothing. Page-outs and repairs waited, though several racks of the own zone had room.

**Cause.** Once a host of another zone had been heard, no stripe could depend on the own zone.

**Fix.** If local disk has no room either, one may. It gets the lowest grade, so it is closed once a better one has been had, and its pages move only to a better one.
They count as degraded until then, and may pass the borrow limit to get there. Marking it as in need of repair would have moved them round the zone for ever.

**Cost.** Such pages do not survive the loss of the own zone's donors, against F26. With no other place, a write can only wait, as it did, or be left so. A drain still waits for something better.

**Tried: no last resort.** That keeps F26 for new writes by never acknowledging them. The write in `device/test_one_zone_left` then hung, and so did all three cases of `OwnZone`'s test: it is this bug as it was first found.
Repairs wait too, so pages that have lost their copy in the other zone stay on one donor, where the last resort gives them two racks. It was not kept.

**Why no fix keeps both.** With no room in another zone or on local disk, every place that is left is a donor of the own zone. A page-out is either put there, or waits.
If the other zone is dead, as in the test, the older pages are in the own zone alone as well, whatever is done with new ones.

**Test.** `device/test_one_zone_left` and `OwnZone.IsTheLastResortWithoutLocalDiskAndIsLeftEvenAtTheBorrowLimit`. `test_they_outlive_the_own_zones_donors` is expected to fail.

## The last resort is gone

A wait breaks no promise: P4 allows it. A page that is acknowledged and then lost with one zone breaks F26. So the option that was not kept above is now the fix, and the grade is deleted.

**Tried on paper: keeping it for repairs.** A repair cannot tell a dead zone from one that is cut off. If it moves the pages into the own zone, and that zone's donors die before they have
moved out again, a disturbance and one loss have taken them. Without the repair they are still in the other zone. `OwnZone.TakesNoRepairsThatWouldGiveUpTheCopiesInZonesThatAreCutOff` lost pages in that way with the last resort.

**Cost.** With no local disk, page-outs and repairs wait for as long as no other zone has room, or until its hosts have left the list of peers. If that zone is dead, the older pages have a copy less meanwhile.

**Tests.** That one, `OwnZone.TakesNoPageOutsAloneThoughThereIsNoLocalDisk` and `device/test_one_zone_left` fail with the last resort. They replace those named above.
