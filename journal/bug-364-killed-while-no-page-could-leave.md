# Bug 364: on cgroup v2, a container whose pages could not leave was killed

Status: fixed. Found by: the swap engine's authors.

**How it showed.** In a stall of 20 s it crept from 16 MiB to 18. It was killed if the agent was away just then, or if its pod's limit came first.

**Cause.** `memory.max` stood at the limit, and only a running agent raised it.

**Fix.** It stands at the total, and a pod's limit is raised to match. [The options](no-page-can-leave.md#cgroup-v2).

**Cost.** The limit is a throttle, and its last 3 MiB cannot be used.

**Test.** `waits_for_full_swap_without_an_agent` and `waits_in_a_pod` in `tests/swap/waiting.sh`.
