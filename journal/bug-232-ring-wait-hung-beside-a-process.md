# Bug 232: `io_uring_enter` still waited for ever if another process took the completion

Status: fixed. Found by: an independent tester, attacking the fix of bug 216.

**Cause.** The wait was still taken up again in a process of one thread, whose ring a forked process can share.

**Fix.** It is never taken up again, so that half of [bug 171](bug-171-waits-ended-early.md) is open.

**Test.** None of its own: `another_thread_takes_a_rings_completions` fails on any such wait among threads. The tester's case held five times.
