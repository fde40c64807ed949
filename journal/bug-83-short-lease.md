# Bug 83: with `lease_seconds = 1`, healthy volumes were parked and repaired without end

Status: fixed. Found by: an independent tester.

**How it showed.** Idle volumes' leases ran out 21 times in 30 s. No page was lost.

**Cause.** An idle volume speaks every 2 s, whatever the lease.

**Fix.** A lease of less than 3 s counts as 3.

**Cost.** None.

**Test.** `test_an_idle_volume_keeps_the_shortest_lease` in `tests/device/test_settings.py`; it fails on b583d3d.
