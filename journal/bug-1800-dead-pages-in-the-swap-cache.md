# Bug 1800: a killed job's pages stayed in the swap cache, and so on donors

Status: fixed. Found by: `swap/test_sweep`, whose guest once ran out of its 900 s. That console was not kept, so this is the likeliest cause, and not a proven one.

**Cause.** A page that is freed while it is being written stays in the swap cache, with its slot, until it is reclaimed. `run` reclaimed the empty cgroup once, and removed it.
But a job's memory can outlast its processes, through advice that waits or an open memfd. That one reclaim then wrote the pages out, and they were freed meanwhile.
If `run` had been killed, the agent removed the cgroup with no reclaim at all. A renewal follows only for an eighth of the live pages, so fewer stayed for good.

**Fix.** `run` and `attach` look again after each reclaim, up to four times. `run` removes no cgroup that still holds swap, its own or an abandoned one.
The agent reclaims such a cgroup, twice a second, until only files are left in swap, and removes it when those have gone too.

**Cost.** A tmpfs file that the job has left can be paged out by those reclaims, as by `run`'s own.

**What is left.** The kernel's counts can be off by 256 KiB a processor, so that much can stay. A cgroup that a runtime removes still depends on a renewal.

**Tests.** `test_a_jobs_cgroup_is_reclaimed_until_its_slots_are_free`. Without the fix its two scenes left 11 and 7 MB of slots.
`test_pages_of_a_removed_cgroup_give_up_their_slots` had counted on the agent to remove the cgroup unreclaimed, and now does that itself.
