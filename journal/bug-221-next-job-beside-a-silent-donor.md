# Bug 221: under `attach_under`, the next job was OOM-killed while the last pager waited for a silent donor

Status: fixed. Found by: an independent tester, attacking the fix of bug 166.

**How it showed.** One donor was paused. A job ended, and the next entered the same cgroup at once and grew 0.1 s later. It was killed, 3 times of 3.

**Cause.** A pager that leaves gives its donors 0.2 s to answer. It kept its claim on the cgroup for that time, and the agent started no pager until the last had exited.

**Fix.** The pager dismisses its watchdog and drops its claim before it closes its volume. The agent starts the next pager as soon as the claim is gone.
The next job now waits 30 to 60 ms, where it waited about 250. A job that fills its limit before any pager has attached is still killed, as the first job in a cgroup would be.

**Cost.** `status` can list two borrowers of one name for those 0.2 s.

**Test.** `test_the_next_job_does_not_wait_for_the_last_ones_silent_donor` in `tests/pager/test_containers.py`; it fails without the fix. The tester's 6 jobs all lived, in one run.
