# Bug 970: On cgroup v2, `run` gets its caller's neighbours paged to other hosts

Status: fixed. Found by: an independent check of the swap engine's connectors.

**How it showed.** Plain use. `spillway run` is called from a cgroup that has other processes (a login session, a CI runner, a service), and that cgroup then
meets memory pressure, here from reading a file. In one run with three donors, all 40 MiB of a bystander went to them. The status lists no such container.

**Cause.** `Delegation::begin` moves the callers to the leaf `spillway-callers`, which the fence closes. But cgroup v2 moves no charges: what they already had
stays charged to the parent, and `Fence::close_beneath` opens that, as the job's ancestor.

**Fix.** If the caller's cgroup has other processes, and is not paged itself, the job goes into a cgroup beside it, which gets a copy of its limits and BPF programs
(`adviser/job_placement.cc`). The caller's stays closed, and nobody is moved. Where there is no such place, the agent refuses the job.

**Not chosen.** Nothing inside the caller's cgroup can work: v2 has no swappiness, its swap limit binds all beneath, and `memory.min` does not hold against a cgroup's own limit.
A tree at the top would also escape the limits of the caller's slices. Refusing every such job would refuse every login session.

**Cost.** [Bug 1041](bug-1041-job-outside-its-callers-unit.md). A `run` beside other processes in a cpuset partition is now refused.

**Tests.** `tests/swap/test_callers_are_paged.py`, and for the copied limits `tests/package/test_daemon_reload.py`.
