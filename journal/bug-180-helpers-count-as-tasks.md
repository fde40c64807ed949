# Bug 180: a job's forks fail at half of its `RLIMIT_NPROC` or `pids.max`

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: open. Found by: an independent tester.

**How it shows.** A paged job forks 30 idle workers under an `RLIMIT_NPROC` of 40, and the twentieth fork fails with `EAGAIN`. By reading, so it is with `pids.max`.

**Cause.** Each paged process has a helper, and the kernel counts threads.

**Tried, and not kept.** Giving a forked child its helper only once nothing else can be evicted. The test still failed in 3 runs of 3. A page that forked children share leaves only when each of them has a helper, so they need theirs all the same.

Raising `RLIMIT_NPROC` by one, in all the container's processes, for each helper. The test still failed, on a host whose root lacks `CAP_SYS_RESOURCE`: no hard limit can be raised there. Under qemu, a job with a soft limit of 12 forked
until it was refused, killed its children, and did so twice more:

| | children in each round | its limit then read |
|---|---|---|
| as it is | 5, 5, 5 | 12 |
| with that | 11, 21, 40 (where it stopped asking) | 23, 43, 83 |

The first round is right, but the program reads a limit that it did not set, and passes it on. The trial never lowered it. Doing so would follow each helper's exit only after a moment, in which the job may pass its limit, and could undo the
program's own `setrlimit`, of which nothing tells. For `pids.max` it was not tried: the pager would be a second writer, of a pod's too, with the troubles that [the memory limit](bug-54-limit-written-during-a-loan.md) has had.
No page can leave without a thread in its process: see [bug 125](bug-125-silent-at-the-task-limit.md).

**To avoid it.** Allow one more task for each process.

**Test.** `test_a_job_can_have_as_many_processes_as_its_limit_allows` in `tests/pager/test_task_limit.py`, expected to fail.
