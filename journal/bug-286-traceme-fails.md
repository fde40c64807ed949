# Bug 286: `PTRACE_TRACEME` in a newborn child failed with `EPERM`

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**How it showed.** A paged process forks, and the child asks to be traced, as those of `gdb` and `strace` do. On 7fd321d, 13 calls of 10,372 failed; with nothing paged, none of 1,738.
In about 20 starts under pressure, `gdb` once reported the error and once hung.

**Cause.** The pager traces each child of a paged process for a moment, to give it a helper, and a thread can have only one tracer. The child runs on between the pager's `PTRACE_SEIZE` and its
`PTRACE_INTERRUPT`, and in between the pager reads `/proc`, so as not to interrupt a core dump.

**Fix.** Under `run`, seccomp refers the call to the pager. That lets it through between two stops, and begins no other until the call is over, or for 250 ms. A stop that is under way withdraws the call, which comes again afterwards.

**What is left.** The hook, `attach` and `--trust-io-uring`, under which [no call can be referred](bug-59-valid-calls-failed.md); and 32-bit calls.

**Tried, and taken out again.** Interrupting at once, and making a failed `PTRACE_TRACEME` again if the child stops at its end: 2 of 5,783 still failed. The two calls cannot be made one, and the first half
would put core dumps at risk. `PTRACE_ATTACH` does both at once, but with a `SIGSTOP` that the program can notice. No other fix is left to try.

**Cost.** The call waits for the pager, and fails with `EINTR` if a signal without `SA_RESTART` comes just then. Unmeasured.

**Tests.** In `test_debuggers.py`, with a pager that pauses between its two calls: `test_a_newborn_child_can_ask_to_be_traced` fails on 32d0031, and passes. `test_so_it_can_under_attach` is expected to fail.
