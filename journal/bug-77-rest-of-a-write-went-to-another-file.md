# Bug 77: the rest of a blocked write went to another file

Status: partly fixed. Found by: an independent tester.

**How it showed.** A thread was blocked in `write` to a pipe, and another pointed the descriptor at a file with `dup2`. After a stop, the call
returned its whole count, but most of the bytes were in the file.

**Cause.** The rest of a call is made by the descriptor's number. The kernel does not show which file a sleeping call holds, and lets go of that
when the call ends.

**Fix.** The rest is made only if the file could have taken the first part: a regular file must stand that far in, a TCP connection must have carried
that much, and a device must be one that cuts writes short. From the first stop on, the file must also stay the same. Otherwise the call returns its
true count, as after `SIGSTOP`.

**What is left.** A descriptor that was replaced before the first stop by another pipe, Unix socket or terminal, or by a file or connection that has
come far enough, or whose lock is held too long to ask ([bug 121](bug-121-tracer-waited-for-a-socket.md)).

**Tried: not interrupting a sleeping thread.** In a trial program, a hardware breakpoint at the call's return, set with `perf_event_open`, did stop the
thread on its way out. It took about 0.15 ms for each sleeper, and finding the sleepers 0.04 ms for each thread, which the throttle's race cannot spare
in a large process. It also leaves out a thread that is copying when the stop comes. It was not built into the pager. Returning the short count in every
process with several threads would end this bug, but bring back those of [bug 59](bug-59-valid-calls-failed.md) for all of them.

**Cost.** A few calls on the descriptor for each transfer that is cut; unmeasured.

**Tests.** The hazard `a_write_stays_with_its_file_despite_stops`, which fails on b583d3d. The tester's case holds.
`descriptor_goes_to_another_pipe_during_a_write` in `test_open_bugs.py` is expected to fail.
