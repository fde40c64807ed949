# Bug 285: a local user's lease on `disk_board` held up an agent's start for 45 s

Status: fixed. Found by: an independent tester. It was a gap in the fix of [bug 267](bug-267-a-users-disk-board.md).

**Cause.** The file is opened before its owner is checked, and opening waits for a lease to be broken.

**Fix.** It is opened without waiting.

**Cost.** None known.

**Test.** `test_nor_does_it_wait_for_their_lease_on_one`, which fails without the fix.
