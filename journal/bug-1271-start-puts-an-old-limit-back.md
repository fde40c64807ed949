# Bug 1271: a start of Spillway puts back a limit that the owner has replaced

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** systemd is reloaded while a service of 16M is paged. Spillway is stopped, and the owner sets `MemoryMax=400M` with `systemctl set-property` and restarts the service.
Once Spillway has been started, the limit is 16M again, and the job is killed there.

**Cause.** `systemctl cat` fails, since systemd still lists `zz-spillway.conf`, which `swap off` has removed. `own_limits_now` then gives the limit that was noted at the stop.

**Fix.** The files that systemd lists are read directly, and one that has gone is skipped.

**Cost.** None.

**Test.** `tests/package/test_stale_own_limit.py`.
