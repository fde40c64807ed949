# Bug 180: a job's forks fail at half of its `RLIMIT_NPROC` or `pids.max`

Status: open. Found by: an independent tester.

**How it shows.** A paged job forks 30 idle workers under an `RLIMIT_NPROC` of 40, and the twentieth fork fails with `EAGAIN`. By reading, so it is with `pids.max`.

**Cause.** Each paged process has a helper, and the kernel counts threads.

**Considered, and not built.** Withholding helpers, as for want of descriptors, does not do: a page that forked children share leaves only when each of them has one. Raising the limits by
the number of helpers would. But the pager would then be a second writer of `pids.max`, with the troubles that [the memory limit](bug-54-limit-written-during-a-loan.md) has had, and the program
would see another `RLIMIT_NPROC` than it had set.

**To avoid it.** Allow one more task for each process.

**Test.** `test_a_job_can_have_as_many_processes_as_its_limit_allows` in `tests/pager/test_task_limit.py`, expected to fail.
