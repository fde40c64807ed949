# Bug 970: On cgroup v2, `run` gets its caller's neighbours paged to other hosts

Status: open. Found by: an independent check of the swap engine's connectors.

**How it showed.** Plain use. `spillway run` is called from a cgroup that has other processes (a login session, a CI runner, a service), and that cgroup then
meets memory pressure, here from reading a file. In one run with three donors, all 40 MiB of a bystander went to them. The status lists no such container.

**Cause.** `Delegation::begin` moves the callers to the leaf `spillway-callers`, which the fence closes. But cgroup v2 moves no charges: what they already had
stays charged to the parent, and `Fence::close_beneath` opens that, as the job's ancestor.

**Tried, and undone.** In 07f384c6, the job went into a cgroup beside its caller's, with a copy of its limits and BPF programs. That ended this bug, but took the job out of its unit:
its workers were killed unsaved at a stop ([1041](bug-1041-job-outside-its-callers-unit.md)), it could escape the unit's rules ([1130](bug-1130-caller-without-bpf.md)), and its output
left the unit's log ([1132](bug-1132-jobs-log.md)). Those come with no shortage of memory, and are worse.

**Other ways.** Nothing inside the caller's cgroup can work: v2 has no swappiness, its swap limit binds all beneath, and `memory.min` does not hold against a cgroup's own limit.
Refusing every such job would refuse every login session. Left to try: refuse it only where the caller's cgroup, or one above, has a limit.

**Tests.** `tests/swap/test_callers_are_paged.py` is expected to fail.
