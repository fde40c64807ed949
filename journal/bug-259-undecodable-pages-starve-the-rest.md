# Bug 259: with a code, pages that waited for a donor because they did not decode kept sound pages from being read

Status: fixed. Found by: an independent tester. It was what the fixes of [bug 160](bug-160-waiting-reads-hold-the-rows.md) and [bug 242](bug-242-lost-coded-pages-were-gathered-for-ever.md) had left.

**How it showed.** Under 4+2 two donors returned bad bytes, and a third was paused. The others were read without end, and undamaged pages got no answer until the third was back.

**Cause.** A page that gave up its room for decoding forgot that what it had gathered was not enough. So it no longer seemed to be waiting, and took the room again.

**Fix.** It remembers the members that it has tried in vain, and counts as waiting until another is in reach, or none is left to wait for.

**Cost.** None known.

**Test.** `StrandedRows.ThatDoNotDecodeAreNotGatheredAgainAndAgain`, which without the fix did not end in 100 s. The tester's case held, once.
