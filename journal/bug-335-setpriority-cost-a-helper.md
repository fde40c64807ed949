# Bug 335: `setpriority` of a process group could cost a process its helper for good

Status: fixed. Found by: an independent tester, attacking a fix of [bug 255](bug-255-priority-of-a-group.md), which caused it.

**How it showed.** After one such call, a process that could not be given another helper hung at its limit: under `strace`, at `RLIMIT_NPROC` or `RLIMIT_NOFILE`, or after `unshare(CLONE_NEWPID)`. Beside a timer, 10 calls of 41 failed with `EINTR`.

**Cause.** The call was referred to the pager, and the helper stepped aside for it.

**Fix.** That is undone.

**Cost.** Bug 255 is open again.

**Test.** `test_trying_that_costs_no_helper` in `test_foreign_helper.py` fails without the undoing.
