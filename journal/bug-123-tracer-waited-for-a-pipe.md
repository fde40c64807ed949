# Bug 123: a container stood still while a pipe's writer waited on an idle socket

Status: fixed. Found by: an independent tester. It came with the fix of [bug 92](bug-92-sendfile-to-a-pipe-hung.md).

**Cause.** To complete a `splice`, the tracer asked the pipe for `FIONREAD`, which takes the pipe's lock. A `splice` into the pipe holds that
for as long as its source is idle.

**Fix.** The tracer asks with `poll`, which takes no lock. See [bug 121](bug-121-tracer-waited-for-a-socket.md) for its other calls.

**Cost.** None known.

**Tests.** The hazard `stops_go_on_while_a_pipe_is_locked`. The tester's case held once.
