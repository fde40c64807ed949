# Bug 130: recvmmsg with MSG_WAITALL misframed the records of a stream

Status: fixed. Found by: an independent tester. It came with the fix of [bug 59](bug-59-valid-calls-failed.md).

**Cause.** After a stop, the call went on with the next message though the last was not full.

**Fix.** The last is finished first, as for `sendmmsg`. Where it cannot be, as with room for ancillary data, the call ends there, as after a signal.

**Cost.** That of [bug 126](bug-126-sendmmsg-failed-after-sending.md).

**Tests.** The hazard `recvmmsg_fills_each_record_of_a_stream_despite_stops`. The tester's case held once.
