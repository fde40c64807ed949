# Bug 56: a container failed to start if its agent restarted just then

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** The agent stopped after it had started the pager, and before it had answered the hook. The hook asked the next
agent, whose pager failed with "has a pager already", and so did the container. Separately, killing a pager together with its watchdog
leaves the cgroup with the pager's limit, and may leave a young child hanging.

**Cause.** The request could not be repeated, and only its answer told the hook that it had been met.

**Fix.** A pager that is ready marks its claim on the cgroup with the id of the container's first process. Once the agent has been
away, the hook looks for that mark between its tries.

**Cost.** After an agent has been away, a real refusal is reported only when the hook's 5 s are over.

**Test.** `test_a_container_starts_if_the_agent_restarts_before_it_has_answered` in `tests/pager/test_containers.py`; it fails on b583d3d.

## Killing a pager together with its watchdog

**Cause.** Only the watchdog knew what to undo.

**Fix.** That is now a file beside the agent's socket, which both hold locked. Each second the agent looks for one that nobody holds. It
thaws the container, kills it if the pager had begun to page it, and puts back the limit and the throttle's setting, or removes the cgroup of
a `run`. A new pager for the same cgroup does that first, so as not to take the old one's limit for the container's own.

**Cost.** A file for each pager. Nothing is undone while no agent runs.

**Tests.** `test_the_next_agent_puts_the_limit_back_when_all_three_are_killed` in `tests/pager/test_absent_pager.py` fails on b583d3d. Beside
it are `test_no_child_is_left_hanging_when_both_are_killed` and `test_a_frozen_container_ends_with_its_paused_pager`.
