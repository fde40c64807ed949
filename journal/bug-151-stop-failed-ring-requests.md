# Bug 151: an io_uring request failed with `EINTR` though no signal was sent

Status: partly fixed. Found by: an independent tester.

**How it showed.** An `IORING_OP_SPLICE` from an idle socket waited while the program filled its memory, and completed with `EINTR`.

**Cause.** A stop interrupted the ring's worker threads like any other. The kernel does not start a worker's request again.

**Fix.** A stop takes only the workers that are idle, however many threads there are. Little is lost by that, since a worker stops only when it has run out of requests. On a trusted ring one can discard memory,
so whoever needs the process quiet waits until none is running.

**What is left.** The watchdog's freeze interrupts a worker as a signal does, and the request has failed before the pager runs again. No fix for that is left to try. And an idle worker can be given a request in the microseconds between the look and the interruption,
though the threads that submit have stopped by then.

**Cost.** Three reads of `/proc` in each stop for each worker; unmeasured. A worker that is left out can go on to other requests during the stop.

**Tests.** In `test_undisturbed_calls.py`, `a_rings_worker_is_busy_during_stops` failed 7 runs of 8 on 7fd321d and none of 32 now. `request_waits_in_a_ring_among_many_threads` was an expected failure, and passed 100 of 100.
The tester's case held three times. `test_a_rings_request_outlasts_a_freeze` is expected to fail.
