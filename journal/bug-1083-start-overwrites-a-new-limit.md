# Bug 1083: A start overwrites the limit that a container was given meanwhile, and kills it

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** While the service is stopped, a scope with `MemoryMax=16M` is given 400M, as `docker update` would, and grows to 192 MiB. `systemctl start spillway`
sets it back to 16M, and the agent kills it for passing a total of 128 MiB. The fix of [bug 964](bug-964-raised-limit-outlasts-the-job.md) causes it.

**Cause.** `give_unit_limits_back` looks for an owner's change in `/run/systemd/system.control`, where a transient unit has no drop-ins. So it sees none,
and sets what `swap off` had noted.

**Fix.** The note has the values that systemd was told. A property is given back only if its drop-in, wherever that kind of unit keeps it, still has one of them.

**Test.** `tests/package/test_limit_set_while_stopped.py`.
