# Bug 179: `run` swallowed a hangup and an inherited alarm, and doubles a signal that is sent to its group

Status: partly fixed. Found by: an independent tester.

**How it showed.** With `run` as a session's leader, the command ran on when the terminal went. So it did past an `alarm` from before the `exec`. One `SIGTERM` to the process group
reached the command twice in 3 of 12 runs.

**Cause.** `run` passed on nothing that the kernel had sent, and everything that a process had.

**Fix.** It passes on the kernel's `SIGALRM`, and its `SIGHUP` and `SIGCONT` if it leads the session.

**What remains.** A signal does not say whether it was sent to the group. Another process in the group could tell, at the price of a task for every job; that was not built.

**Cost.** None.

**Tests.** `tests/pager/test_run_signals.py`: two fail on 233727e, and the third shows what remains.
