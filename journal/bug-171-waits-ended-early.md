# Bug 171: `io_uring_enter` returned before its completion, and a peek came back short

Status: partly fixed. Found by: an independent tester.

**Cause.** Both return a count, rather than `EINTR`, when a stop ends their wait, and the pager knew neither.

**Fix.** An `io_uring_enter` that has submitted all is followed by one that only waits, for one completion, if the process has no other thread. A `recv(MSG_PEEK | MSG_WAITALL)` is made again, unless the socket keeps an offset for peeking.

**What is left.** Among several threads the call still returns early: taking the wait up again there [was tried, and hung](bug-216-ring-wait-never-ended.md). And a wait for several completions can end with fewer. Waiting for all could hang: a timeout request
ends such a wait only if it expires during it, and it may have expired during the stop.

**Cost.** The thread stays traced until that wait ends. Unmeasured.

**Tests.** The hazards `a_ring_waits_for_what_it_has_submitted_despite_stops` and `a_peek_waits_for_all_that_it_asks_despite_stops` fail on 233727e, and pass. `ring_is_waited_for_beside_another_thread` in `test_racing_calls.py` is expected to fail, as the tester's case for the ring must be.
