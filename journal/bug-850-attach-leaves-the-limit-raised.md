# Bug 850: `attach` left the limit raised if its job ended while the agent restarted

Status: fixed. Found by: an independent check of containers.

**How it showed.** `attach` had exited, `memory.max` was 1040 MiB and not 16, and a later job in that cgroup was paged.

**Cause.** `attach` ignored the failure of its last request, and the next agent took the record on.

**Fix.** If the agent is away, `attach` gives the cgroup its settings back itself. As with an agent, that is not done while files in a tmpfs exceed the limit. **Cost:** none known.

**Test.** `limits_come_back_when_the_agent_missed_the_end` in `tests/swap/owners_limits.sh`.
