# Bug 278: `cluster up` lost its disk board, and with `host_link` no borrower started

Status: fixed. Found by: an independent tester. It came with the fix of [bug 267](bug-267-a-users-disk-board.md).

**Cause.** Both files are symbolic links there, and that fix followed none.

**Fix.** A link of root's or of the process's own user is followed.

**Cost.** None known.

**Test.** `test_a_local_cluster_shares_its_board_and_its_links`, which fails without the fix.
