# Bug 987: A unit's later run was killed when it got its own limit back

Status: fixed. Found by: an independent check of the fix of bug 964, which caused it. It was never released.

**How it showed.** A unit was restarted while Spillway was stopped, and grew into its raised limit. The agent then lowered that, and the kernel killed it.

**Cause.** A cgroup other than the one that was raised counted as an ended run, whatever it held.

**Fix.** Such a run gets its own limit only once it fits that, or has ended. A limit that its owner has deleted meanwhile stays deleted.

**Cost.** Until then it is paged with its old total as its limit. The known issues have that with [bug 1210](bug-1210-reload-kills-an-edited-unit.md).

**Test.** `a_unit_gets_its_own_limits_back` in `tests/swap/failed_swap_off.sh`, and `tests/package/test_removed_limit.py`.
