# Bug 1040: a service that has a job of `run` inside it cannot start further commands

Status: open. Found by: an independent check of the operator's tools, as part of [bug 960](bug-960-daemon-reload-voids-the-limit.md).

**How it shows.** On cgroup v2, a service has `ExecStart=spillway run ...` and no `Delegate=`. Its `ExecReload=` fails with 219/CGROUP. The job runs on.

**Cause.** systemd starts that command in the unit's own cgroup, which can hold no process while it passes the memory controller down. With `Delegate=yes` it uses a child.

**Tried, and not kept.** `systemctl set-property` refuses `Delegate=` on a running unit. A drop-in works, but only after a `daemon-reload`, which `run` would then cause at every such start.
That applies whatever anybody has edited meanwhile: in the trial, it had the kernel kill another service, whose lower limit was meant for its next start.
Putting these jobs beside the unit would give them [bug 1041](bug-1041-job-outside-its-callers-unit.md) instead. No other way is known.

**Test.** `test_a_service_with_a_job_can_be_reloaded` in `tests/package/test_daemon_reload.py`, an expected failure.
