# Bug 982: with no local disk, writes wait while only the own zone has room

Status: open. Found by: an independent check of the fix of [bug 809](bug-809-both-copies-in-the-own-zone.md), which causes it.

**How it shows.** With `disk_limit = 0`, the only other zone's donors die, or lend nothing. Page-outs and repairs wait, though several racks of the own zone have room.

**Cause.** Once a host of another zone has been heard, no stripe may depend on the own zone. Racks have the same rule.

**A possible fix,** not tried. Let such a stripe take writes as a last resort, while it counts as degraded. The fix of 809 stays, since that bug lost pages.

**Test.** `device/test_one_zone_left`, an expected failure.
