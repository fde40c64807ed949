# Bug 119: a local user could pile up threads in the agent that could not end

Status: fixed. Found by: an independent tester, attacking the fix of bug 17.

**How it showed.** The user passed ends of a pipe whose lock it held. Each connection left a thread stuck in its exit, 600 in all; at
a limit on threads, the agent's own was stuck.

**Cause.** The fix of [bug 17](bug-17-passed-socket-hangs-agent.md) started a thread for each such connection, without a bound.

**Fix.** There is one such thread at a time, and other sockets wait for it. Once 64 do, the control socket is closed to
unprivileged users until they are gone.

**Cost.** Such a user can so keep other unprivileged users from the status, and can keep a stopped agent a zombie. Neither holds up root.

**Test.** `test_nor_can_they_pile_up_threads_that_cannot_end` in `tests/security/test_local_user.py`; it fails without the fix.
