# Bug 848: a container borrows ten times its two limits

Status: open; no fix has been tried. Found by: an independent check of containers.

**How it shows.** The limits allow 32 MiB in swap. After 90 s, 24 processes have 268 there.

**Cause.** On cgroup v2 the share is held only by `memory.swap.high`, which delays a thread and refuses no page.

**A possible fix.** Bound `memory.swap.max` by the share. Without a fix of [bug 838](bug-838-waiting-container-grows.md), that would only move the excess into the host's memory.

**Test.** `container_keeps_to_its_two_limits` in `tests/swap/open_bugs.sh`, an expected failure.
