# Bug 1100: a runaway in a small inner cgroup got its whole container killed

Status: partly fixed. Found by: an independent check of the fix of [bug 974](bug-974-inner-ban-on-swap.md), which caused it.

**Cause.** That fix lifted every inner `memory.swap.max`. A worker with 8 MiB and 8 of swap then grew until the container reached its total.

**Fix.** An inner cgroup whose `memory.max` is at most half of the resident size keeps its setting.

**What is left.** A larger one is still held only by the container's total. And several small ones that may not swap can together fill the resident size, as in bug 974.

**Test.** `test_a_small_inner_cgroup_keeps_its_own_limits` in `tests/swap/test_inner_ban_on_swap.py` fails without the fix. The test after it is expected to fail.
