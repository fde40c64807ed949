# Bug 960: A reload of systemd takes the limit and the total from every job of `spillway run`

Status: open. Found by: an independent check of the operator's tools.

**How it shows.** `spillway run --memory 64M --total 100M` is called from a scope or a service without `Delegate=`, as a login session is. After
`systemctl daemon-reload`, which every upgrade runs, its cgroup has no `memory.*` file. It holds 272 MiB resident, and nothing is logged. Under swap
`status` no longer lists it, it outlives a killed `run`, and the agent renews the areas for its "ended" pages. In a service with `MemoryMax=64M` it
then held 80 MiB while charged 53. Even before a reload, such a service's `ExecReload=` fails with 219/CGROUP.

**Cause.** `Delegation::begin` writes `+memory` to the `cgroup.subtree_control` of a unit that systemd has not delegated. systemd resets that file at
a reload, which destroys the job's memory cgroup. `Cgroup::removed` takes the `ENODEV` for the job's end.

**A possible fix,** not tried. Under systemd, have `run` ask for a scope with `Delegate=yes` unless its unit has that (`trusted.delegate`), or refuse
with that advice. If the controller goes all the same, say so, and do not take the job for ended.

**Test.** `tests/package/test_daemon_reload.py`, an expected failure.
