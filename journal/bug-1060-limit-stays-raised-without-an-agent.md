# Bug 1060: after `swap off` with no agent, a cgroup never got its own limit back

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: fixed under `attach`. Found by: a check of promise W8.

**How it showed.** Stop the agent and turn swap off, as `systemctl stop` does. An attached cgroup of 16 MiB gets its total of 48 as its limit, so that its pages fit. It kept that after its job had ended.

**Cause.** Only an agent watched for that end.

**Fix.** `attach` sees it too, and restores the cgroup and its pod if no agent answers.

**What is left.** A container of the hook or of `attach_under` has no such process. Its runtime removes its cgroup, and the next agent restores its pod, or a cgroup that stays.

**Test.** `test_it_does_so_after_the_agent_has_stopped` in `promises/test_swap_guests`. `limit_comes_back_with_nobody_to_watch` in `swap/test_known_gaps` is an expected failure.
