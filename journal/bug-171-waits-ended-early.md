# Bug 171: `io_uring_enter` returned before its completion, and a peek came back short

Status: partly fixed. Found by: an independent tester.

**Cause.** Both return a count, rather than `EINTR`, when a stop ends their wait.

**Fix.** A stop [leaves the thread in its call](bug-77-rest-of-a-write-went-to-another-file.md), where the cost is told. If it has to interrupt a `recv(MSG_PEEK | MSG_WAITALL)`, that is made again, unless the socket keeps an offset for peeking.

**What is left.** The ring's call still returns early at [the few stops that interrupt it](../docs/limits.md#stops). Following it with one that only waits was tried, and undone: it hung if [another thread](bug-216-ring-wait-never-ended.md) or
[process](bug-232-ring-wait-hung-beside-a-process.md) had taken the completion. Nothing tells whether the first wait had already ended, so no fix is left to try.

**Tests.** `ring_is_waited_for_beside_another_thread` in `test_racing_calls.py` was an expected failure, and passed 100 runs of 100 on crowded cores. The tester's case held three times. The hazard `a_peek_waits_for_all_that_it_asks_despite_stops` fails on 233727e.
`ring_is_waited_for_amid_ignored_signals` is expected to fail.
