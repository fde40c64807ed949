# Bug 138: the cleanup after a killed pager and watchdog kills a later job whose process is old

Status: open. Found by: an independent tester, attacking the fix of bug 122.

**How it shows.** Agent, pager and watchdog are killed together, and the paged job ends. A process that had been waiting outside since before the
paging joins the cgroup and runs the next job. The returning agent kills it, though it was never paged. A new process is spared.

**Cause.** `PagerRecord::clean_up` goes by when a process started, and not by when it joined the cgroup.

**To avoid it.** Give each job a new cgroup, or restart the agent before the next job.

**Not tried.** The record could name the processes that the pager has entered.

**Test.** `test_the_next_agent_spares_a_later_job_in_the_same_cgroup[queued]` in `tests/pager/test_absent_pager.py`, expected to fail.
