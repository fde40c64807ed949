# Bug 160: with a code, reads that waited for silent donors kept all other pages from being decoded or repaired

Status: fixed. Found by: an independent tester.

**Cause.** A volume has room to decode 256 pages at once, and pages that could not be read kept theirs for as long as they waited. The fix of [bug 81](bug-81-waiting-reads-block-the-rest.md) had missed this.

**Fix.** Such pages keep that room only while no more than half of it is taken.

**Cost.** What one of them had gathered may be read again.

**Test.** `StrandedRows.*`. It fails on 233727e. The tester's case held, once.
