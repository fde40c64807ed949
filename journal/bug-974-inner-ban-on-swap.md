# Bug 974: On cgroup v2, a container hangs if a cgroup inside it may not swap

Status: fixed. Found by: an independent check of the swap engine's connectors.

**How it showed.** Plain use. A container with a limit of 256 MiB and a resident size of 32 has an inner cgroup with `memory.swap.max = 0`, as nested runtimes
and `MemorySwapMax=0` write. A job of 96 MiB there fits both limits, but only creeps on, "waiting for swap". It goes on once the ban is lifted.

**Cause.** `memory.high` throttles the whole, and nothing can leave the inner cgroup. `update_nested` opens inner cgroups on v1 only, `check_surroundings` looks
only upward, and `Policy::judge` takes those pages for evictable.

**Fix.** As on v1, the adviser opens swap to the inner cgroups, within half a second. Each keeps its own setting in the attribute `trusted.spillway.opened`,
and gets it back when the container is let go of.

**Cost.** An inner cgroup cannot keep its pages at home. To honour its ban would have broken the container's limit instead.

**Test.** `tests/swap/test_inner_ban_on_swap.py`.
