# Bug 1100: a runaway in an inner cgroup got its whole container killed

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: fixed while an agent runs. Found by: an independent check of the fix of [bug 974](bug-974-inner-ban-on-swap.md), which caused it.

**Cause.** That fix lifted every inner `memory.swap.max`. A worker with 8 MiB and 8 of swap then grew until the container reached its total.

**The first fix** left the setting to each inner cgroup whose `memory.max` was at most half of the resident size. A larger one still had no limit, and several small ones could
together fill the resident size, and hang it.

**Fix.** Those that keep their settings share that half. The adviser holds each of the others to the sum of its two limits, and kills [its worst process](bug-1241-wrong-victim-in-an-inner-cgroup.md), or all under `memory.oom.group`.
It looks twice a second, and before it kills the container for its total. The lifted value is not `max`, so that an owner's `max` is told from it.

| not chosen | |
|---|---|
| Raise the inner `memory.swap.max` only by what may not stay resident | Copies of resident pages count there, and at that limit nothing is reclaimed. A job that fits would hang. |
| Leave the kill to the kernel | It kills at `memory.max`, which a cgroup that is larger than the resident size never reaches. |

**Cost.** The cgroup's `memory.events` does not count that kill; the agent's log has it. With no agent, only the container's own stop holds such a runaway.

**Tests.** `tests/swap/test_inner_ban_on_swap.py`. `inner_limits_hold_without_an_agent` in `swap/test_known_gaps` is an expected failure.
