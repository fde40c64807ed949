# Bug 203: a terminal's hangup killed the daemons that `run`'s command had left

Status: fixed. Found by: an independent tester. It came with the fix of [bug 179](bug-179-run-swallows-signals.md).

**Cause.** Once the command had exited, `run` passed the kernel's hangup, and an inherited alarm, on to every process that was left, even in other sessions.

**Fix.** The alarm ends with the command, and a hangup goes only to `run`'s own process group. It costs nothing.

**Tests.** The two in `tests/pager/test_run_signals.py` that spare something fail without the fix. The tester's daemon now lives.
