# Bug 337: `mlockall` could cost a process its helper for good, and can fail with `EINTR`

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester, attacking the fix of [bug 314](bug-314-mlockall-and-the-helper.md), which caused it.

**How it showed.** A small unprivileged process at its `RLIMIT_NPROC` or `RLIMIT_NOFILE`, or after `unshare(CLONE_NEWPID)`, called `mlockall(MCL_CURRENT)`, and was later held at its limit. Beside a timer of 10 ms, 1 to 7 calls of 100 failed with `EINTR`, even as root.

**Cause.** The call is referred to the pager, and the helper stepped aside for it though no other could be made.

**Fix.** The helper stays if `/proc` shows one of those obstacles, or a debugger.

**What is left.** The `EINTR`: a signal ends a referred call's wait for the pager. A filter cannot tell who has `CAP_IPC_LOCK`, and a job that starts as root may drop it, so every such call is referred.
By reading, a process also loses its helper if it is at `pids.max`, or raises an obstacle in the moment after the call. It is then one of those of [bug 62](bug-62-what-cannot-be-paged.md).
Undoing the referral would end all that. It was kept, since without it the call fails every time for every small unprivileged process that has a helper.

**Cost.** Where the helper stays, the call fails with `ENOMEM`, as it did before bug 314's fix. A call that the helper is in the way of reads the status of every process; not measured.

**Tests.** In `tests/pager/test_own_limits.py`, `test_locking_all_costs_no_helper_that_could_not_come_back` fails without the fix. The debugger has no test. `test_no_signal_fails_the_locking_of_all_memory` is expected to fail.
