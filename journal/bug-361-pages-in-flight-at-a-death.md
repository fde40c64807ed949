# Bug 361: pages that were being written when their container died stayed on donors

Status: fixed. Found by: the promise check.

**How it showed.** Of a killed container of 24 MB, 12 stayed on Linux 6.12, and 3 on 7.3.

**Cause.** Such a page keeps its slot, in the swap cache of a cgroup that the runtime has removed. No sweep may drop it.

**Fix.** `run` and `attach` reclaim those pages once the cgroup is empty. Otherwise the agent [renews the areas](renewing-areas.md).

**Test.** `test_pages_of_a_removed_cgroup_give_up_their_slots` in `swap/test_sweep`.
