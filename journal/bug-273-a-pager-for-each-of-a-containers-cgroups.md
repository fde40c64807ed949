# Bug 273: under `attach_under`, each cgroup that a container had made for itself got a pager and a borrow limit

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: an independent tester, by reading.

**Cause.** A container was a cgroup with a limit and processes of its own. One that manages its own cgroups can move all its processes into those before the agent has looked, as when the agent is down.
It then looked like a pod: it got no pager itself, and each of its cgroups that had a limit got one.

**Fix.** A cgroup with a limit is a container too if it is the root of the cgroup namespace of a process beneath it, or if containerd has a pod's container of that name. That one gets the pager.
So does one that is named for a container of Docker, Podman or CRI-O which runc or crun lists in its usual folder under `/run`.
At first a cgroup that root had given to another user counted too. That caused bug 299, which was worse, and was undone.

**Cost.** Limits inside such a container are the kernel's alone, as they always were when the agent found the container in time.

**What is left.** A container that no such list has, or that crun has put in a cgroup called `container`, which can write to its cgroup, and has no cgroup namespace or has put its processes in further ones by then. If its own cgroups have no limit, that is bug 300.

## Why no fix is possible

Not from what the kernel shows. The case `owner` of the test below and `test_a_users_slice_is_not_a_container` build the same cgroups with the same owners, and want opposite answers; containers on cgroup v1 mostly have no namespace of their own.
`hidden` is in the same way a pod, since the kernel does not tell which namespace one was made from. Only the runtime knows, and the hook is its supported way to tell.

**Tests.** `test_a_containers_own_cgroups_share_its_pager` in `tests/pager/test_inner_cgroups.py`. Its case with an imitation of containerd's folder fails without the second half of the fix; `owner` and `hidden` are expected failures.
`tests/swap/test_inner_cgroups_under_runc.py` has a real runc.
