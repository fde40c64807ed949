# Bug 94: after a passing network fault, a volume with no spare room stayed degraded for ever

Status: fixed. Found by: an independent tester, just after the fix of bug 61, which caused it.

**Cause.** That fix marked a donor's slabs as damaged after five failed transfers, and only a repair undoes that.

**Fix.** Failing reads is a state of the link, which counts as silence. Each new call begins with a read, and
the first to get through ends the state. Failed writes say nothing of the copies that are there, so they only
keep new slabs from that donor for a while.

**Cost.** None.

**Tests.** `BadLink.ThatIsMendedIsWholeAgainWithNoRoomForARepair`.

**Runs.** The tester's two cases held, once each. The test was seen to fail with the slabs marked as damaged again.
