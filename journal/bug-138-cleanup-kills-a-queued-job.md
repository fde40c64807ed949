# Bug 138: the cleanup after a killed pager and watchdog killed a later job whose process was old

Status: fixed. Found by: an independent tester, attacking the fix of bug 122.

**How it showed.** Agent, pager and watchdog were killed together, and the paged job ended. A process that had been waiting outside since before the
paging joined the cgroup and ran the next job. The returning agent killed it, though it was never paged.

**Cause.** `PagerRecord::clean_up` went by when a process started, and then killed all that the cgroup held.

**Fix.** The record lists the processes that the pager last saw in the cgroup. The cleanup kills those, their descendants, and any that has paged memory. Others
are spared, unless the cgroup is `run`'s own, or they do not fit the limit that has to be put back.

**Cost.** The record's format is now 3. An agent drops an older pager's abandoned record without cleaning up after it.

**Test.** `test_the_next_agent_spares_a_later_job_in_the_same_cgroup[queued]` in `tests/pager/test_absent_pager.py`; it fails on 233727e.
