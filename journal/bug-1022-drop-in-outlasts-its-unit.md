# Bug 1022: the drop-in of a busy unit stayed after its stop

Status: fixed. Found by: the test of [bug 965](bug-965-daemon-reload-kills.md), in three runs of three. It was never released.

**How it showed.** `zz-spillway.conf` was still there a minute after `systemctl stop`.

**Cause,** inferred. The kernel removes a cgroup's files before its directory. The adviser dropped the container in between, and took its record for that of the unit's next run.

**Fix.** The record of the cgroup that is being dropped does not count.

**Test.** `busy_job_survives` in `tests/package/reload_kills.sh`.
