# Bug 343: a referred call gets past the program's own `SECCOMP_RET_TRACE`

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: open. Found by: following a lead of [bug 305](bug-305-helper-taken-over-while-confined.md).

**How it showed.** A program's filter handed `unshare` to a tracer, and there was none. Without a pager, and with `--trust-io-uring`, `unshare(CLONE_NEWUSER)` failed with `ENOSYS`. Under `run` it succeeded.
So a sandbox that decides by such a tracer is not asked, and `strace --seccomp-bpf` would not show the call.

**Cause.** Of all filters' verdicts the kernel takes the strongest, and `SECCOMP_RET_USER_NOTIF` outranks `SECCOMP_RET_TRACE`. A call that the pager lets through is not filtered again.
By reading, that holds for every referred call: `vmsplice`, `io_uring_setup`, `mlockall(MCL_CURRENT)`, `PTRACE_TRACEME`, `XDP_UMEM_REG`, and those forms of `unshare`, `setns` and `seccomp` that a helper would fail. Errors, traps and kills outrank a referral.

**Left to try.** No fix was built. The pager could refuse such a call with `ENOSYS` if one of the thread's filters would trace it. But filters can be read only from a thread that the pager has stopped with ptrace, which withdraws the call, and which it cannot do to one that has a tracer.
Refusing every referred call of a traced thread that has a filter of its own would fail valid calls under debuggers.

**Test.** `test_a_call_that_a_filter_hands_to_a_tracer_is_not_made_without_one` in `tests/pager/test_suspended_filter.py` is expected to fail.
