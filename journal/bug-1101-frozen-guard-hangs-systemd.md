# Bug 1101: systemd hangs if a paged unit is changed while the service is frozen

Status: open; no fix has been tried. Found by: an independent check of the fix of [bug 836](bug-836-lowering-the-limit-kills.md), which caused it.

**How it shows.** After `systemctl freeze spillway`, `systemctl set-property` of a paged unit gets no answer. Nor then does `systemctl thaw spillway`.
Writing 0 to the service's `cgroup.freeze` ends the hang.

**Cause.** The guard is in the agent's cgroup, and is frozen with it. Process 1 opens the unit's limit, and waits for the guard's permission.

**A possible fix.** Give the guard a cgroup of its own.

**Test.** `tests/package/test_frozen_service.py`, an expected failure.
