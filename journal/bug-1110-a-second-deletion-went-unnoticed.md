# Bug 1110: a second deletion of a volume's files went unnoticed

Status: fixed. Found by: an independent check of the fix of bug 803, which had this gap.

**How it showed.** The files on local disk were deleted twice within 30 s, and the volume was killed. Their pages gave `EIO`.

**Cause.** The volume stopped looking for 30 s after each rescue, even one that had succeeded.

**Fix.** It rests only after one that has failed.

**Test.** `test_deleted_files_outlast_a_kill_while_no_agent_runs` deletes them twice.
