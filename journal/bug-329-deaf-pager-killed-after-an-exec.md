# Bug 329: a pager that hears of no exits killed a one-threaded program after an `exec`

Status: fixed. Found by: an independent tester, attacking the fix of bug 178.

**How it showed.** A paged shell ended with `exec`, and the new program with a bare `exit(0)`. Under a pager in its own PID namespace, that became `SIGKILL`.

**Cause.** Such a pager takes the first thread's status only if the process's clock shows that no other thread has run. The helper that the `exec` had ended was such a thread.

**Fix.** As it attaches, the pager notes the time of the threads that have ended, if only the first and the helper are left. None of those can be the last, so only time beyond that counts.

**Cost.** Some more reads of `/proc` for each attach; not measured.

**Test.** The case `only_thread_makes_a_bare_exit_after_an_exec` in `tests/pager/test_last_threads.py` failed without the fix, and passes.
