# Bug 970: On cgroup v2, `run` gets its caller's neighbours paged to other hosts

Status: open. Found by: an independent check of the swap engine's connectors.

**How it showed.** Plain use. `spillway run` is called from a cgroup that has other processes (a login session, a CI runner, a service), and that cgroup then
meets memory pressure, here from reading a file. In one run with three donors, all 40 MiB of a bystander went to them. The status lists no such container.

**Cause.** `Delegation::begin` moves the callers to the leaf `spillway-callers`, which the fence closes. But cgroup v2 moves no charges: what they already had
stays charged to the parent, and `Fence::close_beneath` opens that, as the job's ancestor.

**Fix,** not tried. Make the job's cgroup where no ancestor has had processes of its own, such as in a tree of Spillway's at the top.

**Tests.** `tests/swap/test_callers_are_paged.py` is expected to fail.
