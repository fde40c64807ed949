# Bug 180: a job's forks fail at half of its `RLIMIT_NPROC` or `pids.max`

Status: open. Found by: an independent tester.

**How it shows.** A paged job forks 30 idle workers under an `RLIMIT_NPROC` of 40, and the twentieth fork fails with `EAGAIN`. By reading, so it is with `pids.max`.

**Cause.** Each paged process has a helper, and the kernel counts threads.

**Tried, and not kept.** Giving a forked child its helper only once nothing else can be evicted. The test still failed in 3 runs of 3. A page that forked children share leaves only when each of them has a helper, so they need theirs all the same.

**Left to try.** Raising the limits by the number of helpers. The pager would then be a second writer of `pids.max`, a pod's too, with the troubles that [the memory limit](bug-54-limit-written-during-a-loan.md) has had, and the program
would see another `RLIMIT_NPROC` than it had set. That changes what every limited job is allowed, and was not built. No page can leave without a thread in its process: see [bug 125](bug-125-silent-at-the-task-limit.md).

**To avoid it.** Allow one more task for each process.

**Test.** `test_a_job_can_have_as_many_processes_as_its_limit_allows` in `tests/pager/test_task_limit.py`, expected to fail.
