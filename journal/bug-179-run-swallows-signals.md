# Bug 179: `run` swallowed a hangup and an inherited alarm, and doubles a signal that is sent to its group

Status: partly fixed. Found by: an independent tester.

**How it showed.** With `run` as a session's leader, the command ran on when the terminal went. So it did past an `alarm` from before the `exec`. One `SIGTERM` to the process group
reached the command twice in 3 of 12 runs.

**Cause.** `run` passed on nothing that the kernel had sent, and everything that a process had.

**Fix.** It passes on the kernel's `SIGALRM`, and its `SIGHUP` and `SIGCONT` if it leads the session.

**What remains.** `kill()` gives a signal the same `siginfo` whether it names a process or a group, and `run` must stay in the command's group for the shell's job control.

One fix is left to try: another process in the group, which shows whether it has had the signal too. It was weighed, and not built. Whatever picks processes by name or by parent, as `pkill` and `pidof` do, can reach that process
and `run` but not the command. `run` would then swallow a `SIGTERM`, which is worse than doubling one.

**Cost.** None.

**Tests.** `tests/pager/test_run_signals.py`: two fail on 233727e, and the third shows what remains.
