# Bug 1101: systemd hangs if a paged unit is changed while the service is frozen

Status: fixed. Found by: an independent check of the fix of [bug 836](bug-836-lowering-the-limit-kills.md), which caused it.

**How it showed.** After `systemctl freeze spillway`, `systemctl set-property` of a paged unit got no answer. Nor then did `systemctl thaw spillway`.

**Cause.** The guard was in the agent's cgroup, and was frozen with it. Process 1 opened the unit's limit, and waited for the guard's permission.

**Fix.** Before it marks any file, the guard moves to the root cgroup, which cannot be frozen. A cgroup of its own would have frozen with its slice, and somebody would have had to remove it.

**Cost.** `systemctl status` does not list the guard, and `systemctl kill` does not reach it. It ends by itself with the last paged container.

**Test.** `tests/package/test_frozen_service.py`.
