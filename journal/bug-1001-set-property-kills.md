# Bug 1001: `systemctl set-property` kills a unit that is paging

Status: fixed. Found by: an independent check of the fix of bug 965.

**How it shows.** A unit has more in swap than its `MemorySwapMax=`, and is given another `CPUWeight=`. The kernel killed a busy one in one run of two.

**Cause.** As in [bug 965](bug-965-daemon-reload-kills.md), systemd writes all of the unit's limits. Until a reload it has not read Spillway's drop-in.

**Fix.** The guard of [bug 836](bug-836-lowering-the-limit-kills.md). It needs no drop-in, so it serves any unit.

While the agent is away, the guard [refuses systemd the second write](bug-965-daemon-reload-kills.md).

**Test.** `tests/package/test_changed_property.py`.
