# Bug 1194: a job that was frozen for its loan waits for the next agent

Status: fixed. Found by: an independent check of programs and containers.

**How it showed.** The agent is stopped, by `SIGTERM` or `SIGKILL`, while a called loan is leaving. The job stays frozen until an agent starts, though swap has room and the job may be under its limit.

**Cause.** `GrowthBrake` leaves a container as it is, whatever it was frozen for.

**Fix.** The record says when a container is frozen for its loan alone. An agent that stops thaws it, and so does [the guard](bug-836-lowering-the-limit-kills.md) when the agent dies.

**Cost.** With `lend_locally`, the guard runs on cgroup v1 too.

**Tests.** `swap/test_frozen_without_an_agent`, and `job_is_thawed_when_the_agent_dies_during_a_call` in `tests/swap/restrained.sh`.
