# Bug 1470: a container that can page no more crawls while the agent is paused or away

Status: open. Found by: reading the design of [owners' limits](owners-limits.md).

**How it shows.** A container has used up its allowance, or its memory is locked. It should be killed at its limit. But `memory.high` slows it to a crawl before it gets there, and on cgroup v1 `oom_kill_disable` puts it to sleep.

**Cause.** It is the agent that lifts those. A margin goes when the agent ends, but not when it is paused. A resident size and `oom_kill_disable` stay in both cases, since they are what the owner asked for.

**Tests.** `swap/test_known_gaps` has the paused agent as an expected failure. `swap/test_owners_limits` shows that the kill does come once the agent has died.
