# Bug 248: a wait timed out though what it waited for had come in time

Status: fixed. Found by: an independent tester. It came with the fix of [bug 48](bug-48-timeouts-never-expired.md).

**How it showed.** With donors or the pager paused for longer than the timeout, `recv` and `sigtimedwait` gave `EAGAIN`, and `epoll_wait` 0, with the reply already queued.

**Cause.** If a stop ended after the timeout of a wait that an earlier stop had marked, the pager made up the timeout's result. What had come during the stop was ignored. The rest of a transfer ended the same way at its deadline.

**Fix.** An overdue call is made once more, with an interruption pending from its start. The kernel then looks as it always does, and the result is a timeout only if the call would have had to wait.
`splice` and `sendfile` heed the interruption before they look, so their socket is polled first.

**Cost.** One more traced call for each wait that a stop finds overdue.

**Tests.** `TimedWait.TimesOutOnlyIfNothingHasComeDuringAStop`, which fails without the fix for each of its five calls.
