# Bug 179: `run` swallowed a hangup and an inherited alarm, and doubles a signal that is sent to its group

Status: partly fixed. Found by: an independent tester.

**How it showed.** With `run` as a session's leader, the command ran on when the terminal went. So it did past an `alarm` from before the `exec`. One `SIGTERM` to the process group
reached the command twice in 3 of 12 runs.

**Cause.** `run` passed on nothing that the kernel had sent, and everything that a process had.

**Fix.** It passes on the kernel's `SIGALRM`, and its `SIGHUP` and `SIGCONT` if it leads the session.

**What remains.** `kill()` gives a signal the same `siginfo` whether it names a process or a group, and `run` must stay in the command's group for the shell's job control.

**Tried, and not kept.** `run` forked a witness into the group, and dropped a signal if the witness had the same one from the same sender. A signal to the group then came once, in 3 runs of 3.
But `kill $(pidof spillway)` reaches the witness and `run`, and not the command: `run` swallowed that `SIGTERM` in 5 runs of 5, which is worse than doubling one. A witness with a program file of its own would escape `pidof`,
but not whoever signals the processes of `run`'s cgroup. Any witness only guesses whom else a sender has picked, so that is no way.

**Tried too.** `run` left the group once it had forked. As a group's leader it then passed a signal on once. But a session's leader may not leave, and that is how most supervisors start a job.
And if the command makes a group of its own, as `timeout` does, the first group is gone: `kill` failed with `ESRCH`, where without `run` the command gets the signal. No fix is left to try.

**Cost.** None.

**Tests.** `tests/pager/test_run_signals.py`: two fail on 233727e, and the third shows what remains.
