# Bug 273: under `attach_under`, each cgroup that a container had made for itself got a pager and a borrow limit

Status: partly fixed. Found by: an independent tester, by reading.

**Cause.** A container was a cgroup with a limit and processes of its own. One that manages its own cgroups can move all its processes into those before the agent has looked, as when the agent is down.
It then looked like a pod: it got no pager itself, and each of its cgroups that had a limit got one.

**Fix.** Before such a cgroup gets a pager, the agent looks above it for one with a limit that is the root of the process's cgroup namespace. That one gets the pager.
At first a cgroup that root had given to another user counted too. That caused bug 299, which was worse, and was undone.

**What is left.** A container that can write to its cgroup, and has no cgroup namespace or has put its processes in further ones by then. The kernel does not tell which namespace one was made from.
One whose own cgroups have no limit is bug 300.
Left to try: asking the runtime which cgroups are containers. The hook is not affected.

**Cost.** Limits inside such a container are the kernel's alone, as they always were when the agent found the container in time.

**Tests.** `test_a_containers_own_cgroups_share_its_pager`; its cases `owner` and `hidden` are expected failures.
