# Bug 1230: after a stop, a reload took back a limit that the owner had raised

Status: fixed. Found by: an independent check of the fix of [bug 1210](bug-1210-reload-kills-an-edited-unit.md), which caused it.

**How it shows.** A unit has its limit from `systemctl set-property`. Spillway is stopped, the owner sets 600M in the same way, and the job grows past its old total. The next reload kills it.

**Cause.** The copy of the raised limit outranked the owner's file, whatever that said.

**Fix.** No copy is made for that file. It is renamed to `50-PROPERTY-own.conf`, which is read just before Spillway's. So it still holds after a reboot, and the owner's next `set-property` outranks both.

**Cost.** The service may write `/etc/systemd/system.control`. After a reboot or a removal the file keeps its new name. Until the next reload, `systemctl cat` looks for the old one.

**Test.** `test_a_limit_that_is_set_after_the_stop_outlasts_a_reload` in `tests/package/test_owners_drop_in.py`.
