# Bug 216: `io_uring_enter` waited for ever after a stop

Status: fixed. Found by: an independent tester, attacking the fix of bug 171.

**Cause.** The pager took an interrupted wait up again with a new one. If another thread had meanwhile taken the completion, that waited for the next.

**Fix.** That part of the fix is undone: [bug 171](bug-171-waits-ended-early.md) is back. Nothing tells whether the first wait had already ended.

By reading, a wait that has submitted nothing, and is simply started again, can miss a completion so too. That was not run.

**Test.** `another_thread_takes_a_rings_completions` in `test_racing_calls.py`. It hung without the fix, and passes.
