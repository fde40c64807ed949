# Bug 960: A reload of systemd takes the limit and the total from every job of `spillway run`

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** `spillway run --memory 64M --total 100M` is called from a scope or a service without `Delegate=`, as a login session is. After
`systemctl daemon-reload`, which every upgrade runs, its cgroup has no `memory.*` file. It holds 272 MiB resident, and nothing is logged. Under swap
`status` no longer lists it, it outlives a killed `run`, and the agent renews the areas for its "ended" pages. In a service with `MemoryMax=64M` it
then held 80 MiB while charged 53. Even before a reload, such a service's `ExecReload=` fails with 219/CGROUP.

**Cause.** `Delegation::begin` writes `+memory` to the `cgroup.subtree_control` of a unit that systemd has not delegated. systemd resets that file at
a reload, which destroys the job's memory cgroup. `Cgroup::removed` takes the `ENODEV` for the job's end.

**Fix.** The kernel refuses to take a controller from a cgroup's children while one of them passes it on. So `Delegation::inside` adds an empty child that does, `spillway-pin`.
systemd puts up with the refusal.

**Not chosen.** A scope of its own would take the job out of its unit's limits and sandbox. A drop-in with `Delegate=` takes effect only at a reload, and systemd also resets the file at other times.

**Cost.** One more empty cgroup while a job runs. A job that 0.1.0 started has no pin, so the upgrade's own reload still takes its limit.
The failing `ExecReload=` is now [bug 1040](bug-1040-exec-reload-fails.md).

**Test.** `tests/package/test_daemon_reload.py`, on both engines.
