# Bug 125: at a `pids.max` shared with its pager, a job hung and nothing was logged

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester, attacking the fixes of bugs 11 and 73.

**How it showed.** The pager waited for room for a thread, as the fix of [bug 73](bug-73-no-room-for-a-thread.md) has it do, but its warning never appeared.

**Cause.** The log's own thread started with the first line.

**Fix.** A borrower starts it before anything else.

**What remains.** The job still waits until a task is free.

**Cost.** None.

**Tests.** `tests/pager/test_task_limit.py`: the first fails without the fix, and the second shows what remains.

## Why no fix is possible

Not within that limit, with this way of paging. Only a task of the process can move its pages out: in a small program, `UFFDIO_MOVE` on one userfaultfd succeeded from inside, and gave `EINVAL` from a child. So threads that were kept ready in the pager would not do,
and a full `pids.max` allows no thread in the job. The pager could step out of the cgroup, and take the job's thread along for the `clone`, but that is to evade a limit that somebody has set.
Left is a pager with no helper, which stops one of the program's own threads for every eviction. That is another design, and was not built.
