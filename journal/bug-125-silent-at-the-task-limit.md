# Bug 125: at a `pids.max` shared with its pager, a job hung and nothing was logged

Status: partly fixed. Found by: an independent tester, attacking the fixes of bugs 11 and 73.

**How it showed.** The pager waited for room for a thread, as the fix of [bug 73](bug-73-no-room-for-a-thread.md) has it do, but its warning never appeared.

**Cause.** The log's own thread started with the first line.

**Fix.** A borrower starts it before anything else.

**What remains.** The job still waits until a task is free. Paging needs a new thread inside each process, so threads kept ready in the
pager would not be enough; that was not built.

**Cost.** None.

**Tests.** `tests/pager/test_task_limit.py`: the first fails without the fix, and the second shows what remains.
