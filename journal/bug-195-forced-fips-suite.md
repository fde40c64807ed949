# Bug 195: a stranger who altered challenges for a while left pages unreadable for good

Status: fixed. Found by: an independent tester.

**Cause.** It came with the fix of [bug 106](bug-106-fips-mode.md). Zeroing the key in the first Challenge made a borrower ask for the approved suite. Slabs were leased under that
name, and could not be found once the stranger had gone.

**Fix.** The second Challenge is bound to the first, so such a call fails as any altered one does.

**Cost.** None known.

**Test.** `Mismatch.AStrangerWhoAsksForTheApprovedSuiteCostsNoPage`. It failed without the fix. The tester's case held, once.
