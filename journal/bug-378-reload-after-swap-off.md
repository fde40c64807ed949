# Bug 378: after `swap off` by hand, a reload of systemd lowered the raised limits

Status: fixed. Found by: the swap engine's authors.

**How it showed.** A unit whose pages had come home had its old, smaller limit again.

**Cause.** `swap off` wrote only the cgroup's files, which systemd rewrites from the unit's settings.

**Fix.** It tells systemd of the raised limit.

**Test.** `swap_off_tells_systemd` in `tests/swap/handling.sh`.
