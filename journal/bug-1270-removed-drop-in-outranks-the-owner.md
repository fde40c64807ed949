# Bug 1270: after a stop, a reload still takes back a limit that the owner has raised

Status: fixed. Found by: an independent check of the operator's tools, as what is left of [bug 1230](bug-1230-raised-limit-outranks-the-owners.md).

**How it shows.** systemd is reloaded while a service is paged, as by any upgrade. Spillway is stopped, the owner runs `systemctl set-property job MemoryMax=400M`,
and the job grows past its old total. The next reload kills it.

**Cause.** Since that first reload, `DropInPaths` lists `zz-spillway.conf`, which `swap off` removes. `keep_through_reloads` takes a file that it cannot read to set the limit.
So it makes the copy that outranks whatever the owner writes.

**Fix.** A listed file that has gone is skipped.

**Cost.** None.

**Test.** `tests/package/test_reloaded_unit.py`.
