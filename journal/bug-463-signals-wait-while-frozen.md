# Bug 463: on cgroup v1, signals wait while a container is frozen

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: [a check of the limits](limits-checked.md#bugs).

**How it shows.** A container that can page no more is frozen. While the agent is away, even `SIGKILL` does not end it.

**Cause.** Cgroup v1's freezer holds back every signal. Only the adviser thaws a container that is told to end.

**Fix.** Version 2's freezer lets a fatal signal through, and works without controllers. So the brake uses it wherever it is mounted beside version 1, as systemd does by default.

**What is left.** A host with version 1 alone. And a signal that has a handler waits: a process that runs can make a call that fails. To do without the freezer
[broke the limit](bug-365-calls-fail-when-swap-is-full.md).

**Tests.** `frozen_job_can_be_killed_on_a_hybrid_host` in `tests/swap/restrained.sh`. `frozen_job_can_be_killed_without_an_agent` in `tests/swap/open_bugs.sh` is an expected failure.
