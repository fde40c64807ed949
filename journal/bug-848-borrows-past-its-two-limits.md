# Bug 848: a container borrows ten times its two limits

Status: fixed. Found by: an independent check of containers.

**How it shows.** The limits allow 32 MiB in swap. After 90 s, 24 processes have 268 there.

**Cause.** On cgroup v2 the share is held only by `memory.swap.high`, which delays a thread and refuses no page.

**Fix.** It is frozen once it needs more than its limit and its share together, as for [bug 838](bug-838-waiting-container-grows.md), and at the same cost.
That alone failed, with 99 MiB in swap, since its threads reclaim far more than they need. So `memory.swap.max` is the share, an eighth and 8 MiB, but for the moment in which its owner writes a limit.
At that bound the kernel does not drop pages that it has written, so the adviser eases it by a MiB at a time until the share has really left.
With no agent, the excess creeps into the host's memory instead.

**Test.** `container_keeps_to_its_two_limits` in `tests/swap/held_limits.sh`.
