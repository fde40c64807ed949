# Bug 300: under `attach_under`, a container with all its processes in limitless cgroups of its own gets no pager

Status: open. Found by: an independent tester, attacking the fix of bug 273. It is older than that fix.

**How it shows.** The container moves its processes, as systemd does into `init.scope`, while the agent is down or late. It is killed at its limit, with no line in the log. The hook is not affected.

**Cause.** `ContainerDiscovery::consider` reads the members only of a cgroup with a limit, so it never asks which container these processes are in.

**Left to try.** Read the members of every cgroup, and go on if `container_of` names another one. No fix has been tried: this one widens what counts as a container, as the rule behind bug 299 did, and there was no time to test that.

**Tests.** `test_a_container_whose_own_cgroups_have_no_limit_gets_a_pager`, an expected failure.
