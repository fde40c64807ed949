# Bug 233: `recvmmsg` lost part of a stream if the helper stepped aside

Status: fixed. Found by: an independent tester, attacking the fix of bug 215.

**Cause.** The gaps between records were closed through the helper's id. If the helper left midway, the later records were dropped.

**Fix.** The mending is undone, so [bug 170](bug-170-recvmmsg-left-a-gap.md) is open. A message's length still went through the helper if it was cold, which was [bug 270](bug-270-sendmmsg-failed-without-a-helper.md).

**Test.** None of its own, as the code is gone. The tester's case had no wrong byte in three runs.
