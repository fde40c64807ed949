# Bug 970: On cgroup v2, `run` gets its caller's neighbours paged to other hosts

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: an independent check of the swap engine's connectors.

**How it showed.** Plain use. `spillway run` is called from a cgroup that has other processes (a login session, a CI runner, a service), and that cgroup then
meets memory pressure, here from reading a file. In one run with three donors, all 40 MiB of a bystander went to them. The status lists no such container.

**Cause.** `Delegation::begin` moves the callers to the leaf `spillway-callers`, which the fence closes. But cgroup v2 moves no charges: what they already had
stays charged to the parent, and `Fence::close_beneath` opens that, as the job's ancestor.

**Tried, and undone.** In 07f384c6, the job went into a cgroup beside its caller's, with a copy of its limits and BPF programs. That ended this bug, but took the job out of its unit:
its workers were killed unsaved at a stop ([1041](bug-1041-job-outside-its-callers-unit.md)), it could escape the unit's rules ([1130](bug-1130-caller-without-bpf.md)), and its output
left the unit's log ([1132](bug-1132-jobs-log.md)). Those come with no shortage of memory, and are worse.

**Tried, and not kept.** `run` refused a job whose caller's cgroup has other processes, if that cgroup or one above has a limit. That does not end the bug: with no limit anywhere, all 24 MiB of the bystander
still left once another program made the host short of memory. And it refuses plain use that 0.1.0 allows, such as a shell in a limited session or container.

**Why no fix is left.** A job must be beneath its caller's cgroup to be part of its unit, and then that cgroup must be open to swap, since v2's swap limit binds all beneath it.
The kernel moves no charges out of it, not even through swap, and v2 has no swappiness. `memory.min` does not hold against a cgroup's own limit.
What remains is to refuse every caller that has company, which is every login session. Only what the others had when `run` began is exposed.

**Tests.** Both cases of `tests/swap/test_callers_are_paged.py` are expected to fail.
