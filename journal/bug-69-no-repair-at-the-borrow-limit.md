# Bug 69: a volume at its borrow limit was never drained, nor repaired if it had no disk

Status: fixed. Found by: an independent tester.

**Cause.** A move needs its new stripe before it frees the old, and the limit left no room for both.

**Fix.** For a repair, a rescue or a drain, the stripes that are to be emptied do not count. A stripe that
passes the limit takes only moves until the volume is within it again, or waiting page-outs would take the room.

**Cost.** The limit is passed for a while: usually by a stripe or two, and never by more than is being replaced.

**Tests.** `BorrowLimit.*` in `tests/unit/tight_room_test.cc`.

**Runs.** The tests failed on b583d3d. Both of the tester's cases held, once each.
