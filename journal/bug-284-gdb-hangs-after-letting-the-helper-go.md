# Bug 284: `gdb` hung after it had been made to let the helper go

Status: fixed. Found by: an independent tester, attacking the fix of [bug 44](bug-44-debugger-deadlock.md).

**How it showed.** `gdb -p` inside the container sat at its prompt, while a neighbour used up the room. After 3 s the pager had `gdb` call `PTRACE_DETACH` on the helper.
`break` and `continue` then left it asleep in `select` for good. If it was killed, its breakpoint stayed, and the program died of `SIGTRAP`.

**Cause.** `gdb` got no notice of the detach, so it still listed the thread, and seems to have waited for a stop that could not come. That was not confirmed inside `gdb`.

**Fix.** `gdb` keeps the helper. The pager stops `gdb`, has it call `PTRACE_CONT` on the helper, and evicts. It then sends the helper `SIGSTOP`, which is what `PTRACE_ATTACH` had done, and has `gdb` collect that
stop if it had collected the first. So `gdb` finds things as it left them (`DebuggerPause`). A pause ends with the shortage, or at the first look after 100 ms. The next comes as soon as that debugger holds up an eviction again.

A tracer that has used `PTRACE_SEIZE`, as `strace` does, has stops that cannot be made again in that way. It is still made to detach. So is `gdb` [while a `SIGSTOP` is pending](bug-331-gdb-on-a-stopped-process.md).

**Cost.** While the container is short of room that only the debugged process can give, `gdb` stands still for most of the time, and its whole process is traced.

**Test.** `test_gdb_can_continue_after_the_container_has_needed_its_helper` in `tests/pager/test_debuggers.py` fails on 32d0031, and passes.
