# Bug 2263: the policy paged out pages of another cgroup's file

Status: fixed. Found by: an independent check of the policy, and a search for the mistake of [bug 2013](bug-2013-joins-move-anothers-file.md) in the other kinds of advice.

**How it showed.** A process rewrote half of its private mapping of another cgroup's memfd, and read the rest. The advice to page the region out sent that rest to swap too.

**Cause.** A region is judged by its first page. `MADV_PAGEOUT` takes every page that only this process maps, whoever is charged for it, and passes over `memory.swappiness` and `memory.min`.

**Fix.** A chunk stays if it has a page of a file, or of shared memory, that is charged to another cgroup than the region's first page.

**Cost.** A reading of `pagemap` for each clean region that leaves, and one of `/proc/kpagecgroup` for each page of shared memory.

**Test.** `swap/test_policy_rules`: `anothers_file_is_not_paged_out`.
