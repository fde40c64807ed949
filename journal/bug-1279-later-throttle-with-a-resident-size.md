# Bug 1279: after a stop, a reload throttles a unit with a resident size and a later `MemoryHigh=`

Status: fixed. Found by: an independent check of the operator's tools, as what is left of [bug 1275](bug-1275-later-throttle-outlasts-the-stop.md).

**How it shows.** A service with `MemoryMax=100M` is under `attach --memory 20M`, holds 40 MiB, and is given `MemoryHigh=30M`. After a stop and a reload, it hangs as soon as it asks for memory.

**Cause.** Its limit is its total, so `own_limits_of` finds nothing to raise, and systemd is not asked for its `MemoryHigh=`.

**Fix.** It is asked.

**Cost.** One more `systemctl show` for each such unit at `swap off`.

**Test.** `tests/package/test_throttled_total.py`.
