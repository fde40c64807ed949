# Bug 964: A limit that `swap off` has raised stays for the unit's later runs

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** A service with `MemoryMax=32M` has pages out when Spillway is stopped. It ends, and Spillway is started. Its next run has a limit of
256 MiB, even after `daemon-reload`. Unlike bug 833, this is a new job in a new cgroup.

**Cause.** `tell_systemd_of_raised_limits` leaves a drop-in in `/run/systemd/system.control`, which outranks the unit's file until a reboot. Nothing
removes it.

**Fix.** `swap off` notes each such unit in `/run/spillway-raised-units`. Once it has ended, or is paged again and within its limit, the agent has systemd given its own values, and removes the
drop-in, unless its owner has set another since. With no agent, the limit stays raised.

**Test.** `tests/package/test_raised_limit.py`.
