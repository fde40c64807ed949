# Bug 324: a `SCHED_DEADLINE` process was not paged

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**How it showed.** The log blamed `RLIMIT_NPROC` or `pids.max`, and the process was killed at its limit.

**Cause.** The kernel refuses `clone` to such a thread with `EAGAIN`, unless it has `SCHED_FLAG_RESET_ON_FORK`.

**Fix.** The pager sets that flag from outside, for the helper's `clone` alone, and then clears it. The reservation stays as it is, and the helper is an ordinary thread.

**What is left.** The kernel lets only a caller with `CAP_SYS_NICE` ask for that class, even to change a flag. Under a pager without it the bug is as it was, and so is the misleading message.

**Cost.** One `sched_getattr` for each attach; not measured.

**Test.** `test_a_process_in_the_deadline_class_is_paged` in `tests/pager/test_guest_kernel.py`. An earlier form of it, on Linux 7.3, failed without the fix and passed with it. The tester's case passed once on 6.12.
`test_it_is_so_by_a_pager_without_cap_sys_nice` is expected to fail.
