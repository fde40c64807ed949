# Bug 286: `PTRACE_TRACEME` in a newborn child fails with `EPERM`

Status: open. Found by: an independent tester.

**How it shows.** A paged process forks, and the child asks to be traced, as those of `gdb` and `strace` do. On 7fd321d, 13 calls of 10,372 failed; with nothing paged, none of 1,738.
In about 20 starts under pressure, `gdb` once reported the error and once hung. That was with the stops that left threads in their calls, since undone, under which 69 of 8,304 failed.
Without those, none of 7,292 failed in three runs, but the test below failed in its first.

**Cause.** The pager traces each child of a paged process for a moment, to give it a helper, and a thread can have only one tracer. The child runs on between the pager's `PTRACE_SEIZE` and its
`PTRACE_INTERRUPT`, and in between the pager reads `/proc`, so as not to interrupt a core dump.

**Tried, and taken out again.** Interrupting at once, and making a failed `PTRACE_TRACEME` again if the child stops at its end: 2 of 5,783 still failed. The two calls cannot be made one, and the first half
would put core dumps at risk. `PTRACE_ATTACH` does both at once, but with a `SIGSTOP` that the program can notice.

**Left to try.** Under `run`, have seccomp refer the call to the pager, which lets it go on when it has let the child go, and begins no stop until the call is over. That cannot help under `attach` or the hook.

**Test.** `test_a_newborn_child_can_ask_to_be_traced` in `tests/pager/test_debuggers.py` is expected to fail. It is a race, so it often passes.
