# Bug 1070: a revival takes an absent donor for another zone

Status: fixed. Found by: an independent check of volumes and donors. The fix of [bug 809](bug-809-both-copies-in-the-own-zone.md) causes it.

**How it shows.** All hosts name the same zone. A donor of the last week is dead, or drained and stopped, and the volume is revived. With `disk_limit = 0`
every page-out then waits, though other racks have room. Otherwise local disk gets a copy of every page. With 4+2 in two zones and two donors away, the pages turn into three copies.

**Cause.** A `donor-` file has no zone. `DonorLinks::restore` notes its site all the same, and `Racks` counts a host without a zone as a zone by itself.

**Fix.** A donor's record tells only its rack. Its zone is unknown until it is heard, unless [the state has it](bug-1071-a-revival-forgets-a-zone.md).

**Test.** `device/test_revival_in_one_zone` fails without the fix. Since the fix of bug 982 lets the write through, it also asks that nothing is degraded.
