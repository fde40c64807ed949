# Bug 1275: a stop leaves a unit throttled, if it got its `MemoryHigh=` while it was paged

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** A service of 20M holds 40 MiB, is given `MemoryHigh=18M`, and runs on. After `systemctl stop spillway` it hangs as soon as it asks for memory.

**Cause.** `own_limits_of` knows only the `memory.high` that the cgroup had when it was admitted. So `MemoryHigh=` is not lifted, and Spillway's own `set-property` has systemd write it.
With no swap, nothing can be reclaimed.

**Fix.** systemd is asked for the unit's `MemoryHigh=` at the stop.

**Cost.** None.

**Test.** `tests/package/test_later_throttle.py`.
