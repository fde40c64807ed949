# Bug 300: under `attach_under`, a container with all its processes in limitless cgroups of its own got no pager

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: an independent tester, attacking the fix of bug 273. It is older than that fix.

**How it showed.** The container moves its processes, as systemd does into `init.scope`, while the agent is down or late. It was killed at its limit, with no line in the log. The hook is not affected.

**Cause.** The agent read the members only of a cgroup with a limit, and looked upwards from there.

**Fix.** It looks downwards from each cgroup that has a limit and no processes. That is a container if a process beneath has it for the root of its cgroup namespace, or if containerd, runc or crun lists a container of that name.
The search then goes no deeper, so no cgroup inside gets a second pager.

**What is left.** A container with no cgroup namespace, or with further ones, that is in no such list. It is that of [bug 273](bug-273-a-pager-for-each-of-a-containers-cgroups.md), and so is the reason why it stays.

**Cost.** Each search asks about one process in each cgroup beneath a pod or a slice that has a limit and no pager anywhere. Not measured.

**Tests.** `test_a_container_whose_own_cgroups_have_no_limit_gets_a_pager` in `tests/pager/test_inner_cgroups.py`: two cases fail without the fix, and `none` is an expected failure. All ran on cgroup v1, with an imitation of containerd's folder.
`tests/swap/test_inner_cgroups_under_runc.py` has a real runc.
