# Bug 200: one bad sector failed every page that was read with it

Status: fixed. Found by: an independent tester.

**How it showed.** Each of two donors' disks had one unreadable block, under different pages. All the pages of that batch got an error, and were never repaired.

**Cause.** A disk's error counted against every page of the request.

**Fix.** After an error each of those pages is asked for alone, and only that answer counts.

**Cost.** A disk that fails every read is asked once more for each page that has no other copy.

**Test.** `BadSectors.UnderDifferentPagesCostNone`. It failed without the fix. The tester's case held, once.
