# Bug 1083: A start overwrites the limit that a container was given meanwhile, and kills it

Status: open. Found by: an independent check of the operator's tools.

**How it shows.** While the service is stopped, a scope with `MemoryMax=16M` is given 400M, as `docker update` would, and grows to 192 MiB. `systemctl start spillway`
sets it back to 16M, and the agent kills it for passing a total of 128 MiB. The fix of [bug 964](bug-964-raised-limit-outlasts-the-job.md) causes it.

**Cause.** `give_unit_limits_back` looks for an owner's change in `/run/systemd/system.control`, where a transient unit has no drop-ins. So it sees none,
and sets what `swap off` had noted.

**A possible fix,** not tried. Note the raised value, and give a limit back only while systemd still shows that one.

**Test.** `tests/package/test_limit_set_while_stopped.py`, an expected failure.
