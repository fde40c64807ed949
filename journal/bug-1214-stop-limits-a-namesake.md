# Bug 1214: For a user's unit, `swap off` tells the wrong systemd

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: an independent check of the operator's tools.

**How it shows.** `job.service` of a user's systemd is paged, with a total of 64 MiB. The system has a `job.service` too, which is not paged and holds 100 MiB.
`systemctl stop spillway` gives that one a limit of 64 MiB, and the kernel kills it. The user's systemd hears nothing, so its next reload kills the unit that was paged.

**Cause.** `tell_systemd_of_raised_limits` takes the last part of any cgroup's path for the name of a system unit.

**Fix.** That of [bug 1181](bug-1181-namesake-unit-gets-a-limit.md) spares the system's unit.

**What is left.** The user's systemd still hears nothing.

**A failed attempt.** `swap off` ran `systemctl --user set-property` as that user, and the unit outlived the reload. But with that systemd stopped by a signal, which its user may send, `swap off` had not ended after 130 s.
Nor was the limit given back: for that, root would have to rewrite drop-ins in a folder that the user owns, and that the service sees read-only.

**Test.** `tests/package/test_users_unit.py`, whose second case is expected to fail.
