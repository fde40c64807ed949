# Bug 220: a program that ended with 0 was reported as killed by `SIGSYS`

Status: fixed. Found by: an attacker. The fix of [bug 178](bug-178-killed-process-exited-with-0.md) had made it.

**Cause.** Seccomp killed the first thread alone, and another went on. The pager gave the process the first one's status, where the kernel gives it the last one's.

**Fix.** If a scan has seen other threads after the first was killed, the process ends with 0, as it did before. If they all end before the next scan, it still has the first one's
status; that, and a last thread that does not end with 0, is what is left of bug 178.

**Cost.** One more read in `/proc` for each process of several threads, in each scan.

**Test.** `first_thread_is_killed_by_its_filter_and_another_ends_well` in `test_last_threads.py` fails without the fix.
