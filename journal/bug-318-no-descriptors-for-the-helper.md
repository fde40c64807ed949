# Bug 318: a process with a tiny `RLIMIT_NOFILE` was killed at its limit

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**Cause.** The helper has a table of its own, but the process's limit. It needs the descriptors 0 to 3 while it is set up, and opens none afterwards.

**Fix.** Once all its threads have stopped, a soft limit is raised to 4 for the attach, and then put back, in the way that `RLIMIT_AS` is.

**What is left** is a hard limit under 4, and a soft one that the program's seccomp filter forbids it to raise. The log now names the cause and the remedy.
A pager with `CAP_SYS_RESOURCE` could raise those too, and does not. Sandboxes rely on that limit, and a program can take its helper over while that is set up ([bug 305](bug-305-helper-taken-over-while-confined.md)):
it could then open files, or fork a child that kept the raised limit. That is by reading, and was not tried.
Left to try: to keep the helper under ptrace from its birth until it is confined. The descriptor that it gets through a seccomp listener would need another way in.

**Cost.** One more `prlimit` for each attach; not measured.

**Tests.** `test_a_process_with_a_soft_limit_of_no_descriptors_is_paged` in `tests/pager/test_own_limits.py` failed without the fix, for the pager's user and for another. The tester's soft limit passed 10 of 10.
`test_a_process_with_a_hard_limit_of_no_descriptors_is_paged` and `test_a_process_that_may_not_raise_its_soft_limit_is_paged` are expected to fail.
