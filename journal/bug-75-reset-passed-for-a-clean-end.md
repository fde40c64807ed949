# Bug 75: a connection's reset passed for a clean end

Status: fixed. Found by: an independent tester.

**How it showed.** `recv(MSG_WAITALL)` had 10 of 100 bytes when the pager stopped the process. The peer then reset the
connection. The program got 10 and then 0, instead of 10 and then `ECONNRESET`.

**Cause.** The rest of a call that a stop has cut short is made as a call of its own. A call that has moved something leaves
the socket's error for the next. The rest had moved nothing, so it took the error, and the pager dropped that.

**Fix.** `Remainder` (`src/pager/process/tracing`) first has the thread wait in `poll`, and makes the rest only when that can move
something. If the connection breaks in the microseconds between the two, or the program's seccomp filter forbids `poll`, the
call returns the error instead of its count. The rest raises no `SIGPIPE` on a socket, except that of `sendfile` or `splice`,
and is not made at `RLIMIT_FSIZE`.

**Cost.** One more call under ptrace for each cut; unmeasured. Eight bytes below the thread's red zone are overwritten.

**Tests.** The hazard `a_reset_follows_a_short_transfer_despite_stops`, which fails on b583d3d. The tester's case holds.
