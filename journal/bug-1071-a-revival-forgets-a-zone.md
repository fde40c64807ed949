# Bug 1071: a revival forgets a zone that has lent nothing

Status: fixed. Found by: an independent check of volumes and donors. It is what the fix of [bug 809](bug-809-both-copies-in-the-own-zone.md) has left.

**How it shows.** The other zone has no room, so local disk holds a copy. That zone goes out of reach, and the volume is revived. It moves both copies
to its own zone, and shows nothing as degraded. The loss of that zone's donors then takes every page. Without the revival it takes none.

**Cause.** A revival knows only of the hosts that have a `donor-` file, which are those that were asked for a lease.

**Fix.** A new file, `zones`, lists the hosts that have counted as outside the borrower's zone. ac820ce ignores it, so the state's version stays 1.

**Cost.** 4 KiB for each volume that has heard of another zone.

**Test.** `device/test_revival_beside_a_full_zone` fails without the fix.
