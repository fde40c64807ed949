# Bug 122: the cleanup after a killed pager and watchdog killed a later job

Status: fixed. Found by: an independent tester, attacking the fix of bug 56.

**How it showed.** Agent, pager and watchdog were killed together, and a new job was started in the same cgroup. The returning agent killed it.

**Cause.** If the pager had ever entered a process, the cleanup of [bug 56](bug-56-start-during-a-restart.md) killed all that the cgroup held.

**Fix.** It kills them only if one of them was paged, or is as old as the paging, or if the cgroup is `run`'s own.

**Cost.** None.

**Test.** `test_the_next_agent_spares_a_later_job_in_the_same_cgroup` in `tests/pager/test_absent_pager.py`; it fails without the fix.
