# Bug 82: a drain took a copy from pages that already lacked one

Status: fixed. Found by: an independent tester.

**Cause.** One grade stood for "too few copies", however few, and a drain only kept the grade.

**Fix.** There is a grade for each number of copies. Pages also move up from one to the next.

**Cost.** Such a drain waits for room.

**Tests.** `Drain.WaitsRatherThanLeavePagesThatLackACopyWithFewerStill`.

**Runs.** The test failed on b583d3d. The tester's case held, once.
