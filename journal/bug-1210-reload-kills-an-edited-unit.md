# Bug 1210: After a stop, a reload of systemd kills a unit whose limit is in a drop-in

Status: partly fixed. Found by: an independent check of the operator's tools.

**How it shows.** A paged service got its `MemoryMax=32M` from `systemctl edit` or `systemctl set-property`, and holds 64 MiB of a total of 256. Spillway is stopped, and the next
`systemctl daemon-reload` has the kernel kill it. Removing the package does both. With the same limit in the unit's own file, it lives.

**Cause.** `raise_unit` leaves the raised limit in `/run/systemd/system.control/UNIT.d/50-MemoryMax.conf`. At a reload, a drop-in whose name sorts later outranks that,
as `override.conf` does, and one of the same name in `/etc/systemd/system.control` hides it.

**Fix.** If one of the owner's drop-ins would win, the raised limit is also copied to `zz-spillway-PROPERTY.conf`, which goes when the unit gets its own limit back.

**What is left.** That copy also outranks what the owner sets while Spillway is stopped. So a reload then takes such a unit back to its total, and kills it if it has been given more and has grown past that.
The exact way, renaming the owner's file, would need to write under `/etc`, which the service may not.

**Test.** `tests/package/test_owners_drop_in.py`, where what is left is an expected failure.
