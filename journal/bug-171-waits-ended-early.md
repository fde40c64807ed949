# Bug 171: `io_uring_enter` returns before its completion, and a peek came back short

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**Cause.** Both return a count, rather than `EINTR`, when a stop ends their wait, and the pager knew neither.

**Fix.** A `recv(MSG_PEEK | MSG_WAITALL)` is made again, unless the socket keeps an offset for peeking. Its thread stays traced until it ends; the cost is unmeasured.

**What is left.** The ring's call still returns early. Following it with one that only waits was tried, and undone: it hung if [another thread](bug-216-ring-wait-never-ended.md) or
[process](bug-232-ring-wait-hung-beside-a-process.md) had taken the completion. Nothing tells whether the first wait had already ended.

The ring's tail in `/proc/PID/fdinfo`, read before the interruption, might tell. That was not tried. The thread would have to stay traced for as long as it waits, in every event loop that submits and waits in one call, and
so debuggers would be kept out and [ignored signals](bug-297-sigchld-fails-a-wait-at-a-stop.md) let in.

[Stops that left the thread in its call](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone) ended it, except amid ignored signals. They made worse bugs, and were undone. Mending them is left to try.

**Tests.** The hazard `a_peek_waits_for_all_that_it_asks_despite_stops` fails on 233727e, and passes. `ring_is_waited_for_beside_another_thread` in `test_stops.py` is expected to fail.
