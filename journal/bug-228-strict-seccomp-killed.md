# Bug 228: `attach` killed a process in `SECCOMP_MODE_STRICT`

Status: fixed. Found by: an independent tester, attacking the fix of bug 163.

**Cause.** Such a process has no filter to read, so the pager had it make a probing `madvise`, for which strict mode kills.

**Fix.** A process with a thread in strict mode stays resident, and the log says why.

**Cost.** Like any process that cannot be paged, it is killed with a message if it fills the limit (bug 62).

**Test.** `test_a_process_in_strict_mode_is_left_alone` failed without the fix, and passes. The tester's case was run once, and its log named the cause.
