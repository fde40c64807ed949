# Bug 314: without privilege, `mlockall` failed, or kept the process from being paged

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**How it showed.** A process of 3 MiB got `ENOMEM` from `mlockall(MCL_CURRENT)` once it had a helper. One that had called `mlockall(MCL_FUTURE)` could not be given a helper, and was killed at its limit.

**Cause.** The helper's 16 MiB are twice the usual `RLIMIT_MEMLOCK`. The kernel compares that limit with the whole address space for `MCL_CURRENT`, and with each new mapping after `MCL_FUTURE`.

**Fix.** If the helper's `mmap` is refused so, it maps one page, unlocks that, and grows it with `mremap`. Those calls read no memory, and lock none.
Under `run`, `mlockall(MCL_CURRENT)` is referred to the pager. If the call would fail only for the helper, that steps aside, as it does for `unshare`.

**What is left.** Under the hook, `attach` and `--trust-io-uring` the pager does not hear of the call, which still fails. So it does if the helper [might not come back](bug-337-mlockall-cost-a-helper.md). And after `MCL_FUTURE`, attaching needs up to six pages of the limit.
Raising the limit in either case would let the program lock more than it may, and needs `CAP_SYS_RESOURCE`, since the soft limit is usually the hard one.
Left to try: a helper whose staging area is mapped only while it is used, which would not help a call that comes just then.

**Cost.** Under `run` every `mlockall(MCL_CURRENT)` waits for the pager, and fails with `EINTR` if a signal without `SA_RESTART` comes just then. Each helper that steps aside leaves 12 KiB mapped. The time was not measured.

**Tests.** In `tests/pager/test_own_limits.py`, `test_a_process_that_locks_all_new_memory_is_paged` and `test_a_small_process_can_lock_all_its_memory[heard]` failed without the fix. The second passed 20 of 20 on crowded cores,
and the tester's two cases 10 of 10 each. The `unheard` case, `test_a_small_process_in_a_sandbox_can_lock_all_its_memory` and `test_a_process_that_locks_all_new_memory_may_use_up_its_limit` are expected to fail.
