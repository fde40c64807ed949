# Bug 288: a stop discarded a `SIGCONT`

Status: fixed. Found by: an independent tester, attacking [a new way to stop threads](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone). It came with that, in 5ed291d.

**How it showed.** A handler missed one `SIGCONT` in 100 to 200. One that a thread had blocked and raised was gone 20 ms later, 96 times of 103.

**Cause.** By reading: the stop's traps sent `SIGSTOP`, which discards every pending `SIGCONT`. The pager looked for one only before it set them, and only in the process's queue.

**Fix.** That design was undone, at the cost of all that it had gained. The tester's ideas for keeping it, of which one was [later tried](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone): another signal for threads that do not block it, or no traps in a process that catches or blocks `SIGCONT`.

**Tests.** `a_threads_pending_sigcont_outlasts_stops` in `test_stops.py` fails on 99e796d, and passes. In three runs of each of the tester's cases, none was lost of 14,555 and of 315.
