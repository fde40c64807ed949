# Bug 1067: a donor with no disk gets no memory back from a paused borrower

Status: open. Found by: [a reading of the promises](weakened-promises.md).

**How it shows.** With `park_limit = 0`, `reclaim` fails and says that it is late, for as long as the borrower is paused. B3 has no such exception. Unsaved pages behind a hung disk do the same.

**Cause.** Only the borrower can move its pages. The donor used to drop them, which was bug 20.

**Why it is not fixed.** The donor cannot know that another copy survives: the other holder may have died, or be reclaiming too. So B1 forbids dropping. Handing slabs to another donor would need a new protocol, and was not tried.

**Test.** `promises/test_donors_gaps`, an expected failure.
