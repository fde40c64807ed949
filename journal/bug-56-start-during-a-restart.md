# Bug 56: a container failed to start if its agent restarted just then

Status: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** The agent stopped after it had started the pager, and before it had answered the hook. The hook asked the next
agent, whose pager failed with "has a pager already", and so did the container. Separately, killing a pager together with its watchdog
leaves the cgroup with the pager's limit, and may leave a young child hanging.

**Cause.** The request could not be repeated, and only its answer told the hook that it had been met.

**Fix.** A pager that is ready marks its claim on the cgroup with the id of the container's first process. Once the agent has been
away, the hook looks for that mark between its tries.

**Cost.** After an agent has been away, a real refusal is reported only when the hook's 5 s are over.

**Test.** `test_a_container_starts_if_the_agent_restarts_before_it_has_answered` in `tests/pager/test_containers.py`; it fails on b583d3d.
