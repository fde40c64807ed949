# Bug 292: `run` dropped a `SIGCONT`, and its command stayed stopped

Status: fixed. Found by: an independent tester, attacking [a new way to stop threads](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone). It came with that, in 5ed291d.

**How it showed.** `SIGSTOP` went to the command, and at once `SIGCONT` to `run`. Amid stops, the command stayed stopped 9 times of 2,611.

**Cause.** By reading: `run` withheld the signal if it saw no stop signal pending and no thread stopped. A traced thread that has taken `SIGSTOP` shows neither until it gets a processor.

**Fix.** That design was undone, at the cost of all that it had gained. `run` passes every `SIGCONT` on again, which is also what the tester proposed.

**Tests.** `test_sigcont_cancels_a_stop_signal_that_run_cannot_see` fails on 99e796d, and passes. It hides the stop signal in a second thread's queue, since the race is too rare for a test.
`test_sigcont_reaches_a_command_that_can_tell` guards the plain cases. In three runs of the tester's case, the command stayed stopped in none of 4,525 tries.
