# Bug 92: sendfile into the program's own pipe hung after a stop

Status: fixed. Found by: an independent tester.

**Cause.** Every short `sendfile` that ended as a stop began was taken for one that had been cut. Into a pipe, it is short
whenever the pipe is full, and the rest then waited for a reader that was the same thread.

**Fix.** `next_transfer.cc` carries a call on only where Linux would have: never into a pipe by `sendfile` or `splice`, never on
a descriptor that does not block, and never on a file or device that need not take a whole write.

**Cost.** None known.

**Tests.** The hazard `sendfile_returns_at_a_full_pipe_despite_stops`, which hangs on b583d3d. The tester's case holds.
