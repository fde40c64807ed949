# Bug 324: a `SCHED_DEADLINE` process was not paged

Status: fixed. Found by: an independent tester.

**How it showed.** The log blamed `RLIMIT_NPROC` or `pids.max`, and the process was killed at its limit.

**Cause.** The kernel refuses `clone` to such a thread with `EAGAIN`, unless it has `SCHED_FLAG_RESET_ON_FORK`.

**Fix.** The pager sets that flag from outside, for the helper's `clone` alone, and then clears it. The reservation stays as it is, and the helper is an ordinary thread. The pager needs `CAP_SYS_NICE` for that.

**Cost.** One `sched_getattr` for each attach; not measured.

**Test.** `test_a_process_in_the_deadline_class_is_paged` in `tests/pager/test_guest_kernel.py`. An earlier form of it, on Linux 7.3, failed without the fix and passed with it. The tester's case passed once on 6.12.
