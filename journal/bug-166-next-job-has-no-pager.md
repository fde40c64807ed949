# Bug 166: under `attach_under`, the next job in the same cgroup was OOM-killed before it got a pager

Status: fixed. Found by: an independent tester.

**How it showed.** Jobs ran one after another in one cgroup. Some went without a pager for up to a second, and the kernel killed them at the limit.

**Cause.** The agent stopped watching a cgroup that had a pager, and nothing tells it of a pager's exit.

**Fix.** It keeps the watch. After a process has entered, it looks at that cgroup every 10 ms for 2 s, in case its pager was just leaving.

**Cost.** One inotify watch for each container, and those looks; not measured.

**Test.** `test_the_next_job_in_a_cgroup_gets_its_pager_at_once` in `tests/pager/test_containers.py`; it fails on 233727e. The tester's 12 jobs all passed, in one run.
