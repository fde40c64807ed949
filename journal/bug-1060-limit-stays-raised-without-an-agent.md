# Bug 1060: after `swap off` with no agent, a cgroup never gets its own limit back

Status: open. Found by: a check of promise W8.

**How it shows.** Stop the agent and turn swap off, as `systemctl stop` does. An attached cgroup of 16 MiB gets its total of 48 as its limit, so that its pages fit. It keeps that after its job has ended.

**Cause.** Only an agent watches for that end. With one, every setting comes back.

**A possible fix,** not tried. `attach` could outlive the agent, and restore its own cgroup. A pod's limit would need a process that stays behind.

**Test.** `test_it_does_so_after_the_agent_has_stopped` in `promises/test_swap_guests`, an expected failure.
