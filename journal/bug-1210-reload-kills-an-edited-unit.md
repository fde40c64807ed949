# Bug 1210: After a stop, a reload of systemd kills a unit whose limit is in a drop-in

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: an independent check of the operator's tools.

**How it shows.** A paged service got its `MemoryMax=32M` from `systemctl edit` or `systemctl set-property`, and holds 64 MiB of a total of 256. Spillway is stopped, and the next
`systemctl daemon-reload` has the kernel kill it. Removing the package does both. With the same limit in the unit's own file, it lives.

**Cause.** `raise_unit` leaves the raised limit in `/run/systemd/system.control/UNIT.d/50-MemoryMax.conf`. At a reload, a drop-in whose name sorts later outranks that,
as `override.conf` does, and one of the same name in `/etc/systemd/system.control` hides it.

**Fix.** The file of `set-property` is [renamed](bug-1230-raised-limit-outranks-the-owners.md). If another of the owner's drop-ins would win, the raised limit is also copied to `zz-spillway-PROPERTY.conf`.
Both are undone when the unit gets its own limit back.

**What is left.** That copy also outranks a later edit of the owner's drop-in, so the unit keeps its total as its limit until Spillway is back, or the host reboots. An edit of the unit's own file waits as long.

**Test.** `tests/package/test_owners_drop_in.py`, where what is left is an expected failure.
