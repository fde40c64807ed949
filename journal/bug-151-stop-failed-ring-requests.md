# Bug 151: an io_uring request failed with `EINTR` though no signal was sent

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**How it showed.** An `IORING_OP_SPLICE` from an idle socket waited while the program filled its memory, and completed with `EINTR`, or with a short count.

**Cause.** A stop interrupted the ring's worker threads like any other. The kernel does not start a worker's request again.

**Fix.** A stop leaves all workers alone, however many threads there are. Interrupting one never held it: `io_wq_worker()` looks for signals only when its queue is empty, and only the threads that are stopped could add to that.
Whoever needs the process quiet waits for workers that are running or changing the layout.

Two earlier fixes left out only workers that were seen asleep, and then gave running ones 50 ms. One that woke just as it was looked at was still interrupted.

**What is left.**

- When the watchdog freezes the container. No fix is left to try: a freezer interrupts a worker as a signal does, and the request has failed before the pager runs again.
- By reading: a worker that a ring's polling thread has just made has that thread's name until it first runs, and is stopped with it.

**Cost.** One more read of `/proc` in each stop for each thread that has no record of the C library's, now also beyond 128 threads; unmeasured.

**Tests.** The hazard `a_request_waits_in_a_rings_worker_despite_stops` fails on 233727e. In `test_stops.py`, `a_rings_worker_is_busy_during_stops` and `request_waits_in_a_ring_among_many_threads` each failed 3 runs of 3 on 32d0031. All pass.
`test_a_rings_request_outlasts_a_freeze` is expected to fail.
