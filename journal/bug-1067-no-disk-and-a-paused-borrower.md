# Bug 1067: a donor with no disk gets no memory back from a paused borrower

Status: open. Found by: [a reading of the promises](weakened-promises.md).

**How it shows.** With `park_limit = 0`, `reclaim` fails and says that it is late, for as long as the borrower is paused. B3 has no such exception. Unsaved pages behind a hung disk do the same.

**Cause.** Only the borrower can move its pages. The donor used to drop them, which was bug 20.

**Why no fix is possible.** F1 lets all donors reclaim at once, while the borrower's host is paused. If they have no disks, the pages' only bytes are in memory that B3 wants back, and nothing else can take them. So either B3 or F9 must yield.
Nor can a lone donor drop its copy. While it is cut off, it cannot tell whether the other holder has died, which B1 allows.

**Not tried.** Handing slabs to another donor would help where one has room and can be reached. It needs a new protocol.

**Test.** `promises/test_donors_gaps`, an expected failure.
