# Bug 289: a debugger could not attach for 100 ms after every stop

Status: fixed. Found by: an independent tester, attacking [a new way to stop threads](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone). It came with that, in 5ed291d.

**How it showed.** With ten stops a second, and the first thread in `read`, `PTRACE_SEIZE` gave `EPERM` 188 times of 238, against 12 of 247 before.

**Cause.** A first thread that was left in its call stayed traced for 100 ms after the stop, and a thread can have only one tracer.

**Fix.** That design was undone, at the cost of all that it had gained. The tester's idea for keeping it, which was [later tried](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone): drop that watch. During a stop itself a debugger is still refused, [as it always was](../docs/limits.md).

**Tests.** `a_first_thread_that_waits_is_let_go_with_the_others` in `test_stops.py` fails on 99e796d, and passes. It asks after each of 20 stops, and fails at half, since the pager may make a stop of its own at any time.
In three runs of the tester's case, 24 of 827 were refused.
