# Bug 233: `recvmmsg` lost part of a stream if the helper stepped aside

Status: fixed. Found by: an independent tester, attacking the fix of bug 215.

**Cause.** The gaps between records were closed through the helper's id. If the helper left midway, the later records were dropped.

**Fix.** The mending is undone, so [bug 170](bug-170-recvmmsg-left-a-gap.md) is open. A message's length goes through the helper only if the tracer cannot write it itself, as when its page
takes over 100 ms to come back. By reading, if the helper leaves just then too, that message is not counted.

**Test.** None of its own, as the code is gone. The tester's case had no wrong byte in three runs.
