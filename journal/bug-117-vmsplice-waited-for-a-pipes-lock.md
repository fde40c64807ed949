# Bug 117: A pipeline of `vmsplice` and `splice` hung for good

Status: fixed. Found by: a test of the fix of [bug 27](bug-27-pipes-missed-writes.md), which had caused it.

**How it showed.** Under `run`, far below the limit, one pipe was busy in a `splice` to a full socket. The socket's reader called
`vmsplice` on another pipe, and that never returned.

**The cause.** The pager asked each call's pipe for its capacity, on the one thread that serves referred calls. That takes the pipe's
lock, which a `splice` holds while it sleeps.

**The fix.** The pager no longer touches the pipe. [Bug 124](bug-124-enlarged-pipe-missed-writes.md) says what it does instead, and what that costs.

**Tests.** The hazard `a_locked_pipe_holds_up_no_vmsplice_into_another` timed out without the fix, and passes. The pipeline that showed the bug ran to its end.
