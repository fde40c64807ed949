# Bug 290: a process that failed just after `pthread_join` reported success

Status: fixed. Found by: an independent tester, in the fix of [bug 178](bug-178-killed-process-exited-with-0.md).

**How it showed.** The first thread joins the only other, and then makes a bare `exit` or is killed alone by seccomp. In most runs the process had the joined thread's status.

**Cause.** The pager took the last notice from the process connector for the last thread. But the kernel wakes the joiner early in `do_exit()` and sends that notice at its end, so the joiner could overtake.

**Fix.** The notices come from taskstats, which sends them before that waking. They are thus there before their thread has gone, and the helper's wait of 200 ms has gone too.

**Cost.** Taskstats wants `CAP_NET_ADMIN`, and by its version number Linux 6.14's layout is not understood (not tried). There the pager goes by the first thread, as in what is left of bug 178. Each exit on the host now fills in a record
of some 600 bytes. Not timed.

**Test.** `first_thread_makes_a_bare_exit_once_it_has_joined_the_other` in `test_last_threads.py` fails without the fix.
