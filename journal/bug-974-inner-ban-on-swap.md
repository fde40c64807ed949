# Bug 974: On cgroup v2, a container hangs if a cgroup inside it may not swap

Status: open. Found by: an independent check of the swap engine's connectors.

**How it showed.** Plain use. A container with a limit of 256 MiB and a resident size of 32 has an inner cgroup with `memory.swap.max = 0`, as nested runtimes
and `MemorySwapMax=0` write. A job of 96 MiB there fits both limits, but only creeps on, "waiting for swap". It goes on once the ban is lifted.

**Cause.** `memory.high` throttles the whole, and nothing can leave the inner cgroup. `update_nested` opens inner cgroups on v1 only, `check_surroundings` looks
only upward, and `Policy::judge` takes those pages for evictable.

**Fix,** not tried. Open inner cgroups on v2 too, and give them their setting back at the end. Or raise `memory.high` by what cannot leave, and log the cgroup's
name.

**Tests.** `tests/swap/test_inner_ban_on_swap.py` is expected to fail.
