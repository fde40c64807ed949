# Bug 171: `io_uring_enter` returned before its completion, and a peek came back short

Status: fixed. Found by: an independent tester.

**Cause.** Both return a count, rather than `EINTR`, when a stop ends their wait, and the pager knew neither.

**Fix.** An `io_uring_enter` that has submitted all is followed by one that only waits, for one completion. A `recv(MSG_PEEK | MSG_WAITALL)` is made again, unless the socket keeps an offset for peeking.

A wait for several completions can still end with fewer, but no longer with none; that is among the rarer calls of [bug 59](bug-59-valid-calls-failed.md). Waiting for all could hang: a timeout request
ends such a wait only if it expires during it, and it may have expired during the stop.

**Cost.** The thread stays traced until that wait ends. Unmeasured.

**Tests.** The hazards `a_ring_waits_for_what_it_has_submitted_despite_stops` and `a_peek_waits_for_all_that_it_asks_despite_stops` fail on 233727e, and pass. The tester's case held once.
