# Bug 115: whoever could become the helper's user could read and write a privileged paged process

Status: fixed. Found by: an independent tester, attacking the fix of bug 18.

**How it showed.** A process with only `CAP_SETUID` and `CAP_SETGID` took the id 4294967293, and opened `/proc/PID/task/HELPER/mem`.

**Cause.** The kernel lets a process trace any thread whose ids are all its own, and that has no capability which it lacks.

**Fix.** The helper's real and effective users differ. No caller matches both, so only `CAP_SYS_PTRACE` gets in.

**Cost.** None.

**Test.** `test_nor_does_it_let_in_whoever_can_become_its_user` in `tests/pager/test_misused_pager.py`; it fails without the fix.
