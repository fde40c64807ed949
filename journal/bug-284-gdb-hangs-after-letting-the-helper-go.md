# Bug 284: `gdb` hangs after it has been made to let the helper go

Status: open. Found by: an independent tester, attacking the fix of [bug 44](bug-44-debugger-deadlock.md).

**How it shows.** `gdb -p` inside the container sits at its prompt, while a neighbour uses up the room. After 3 s the pager has `gdb` call `PTRACE_DETACH` on the helper.
`break` and `continue` then leave it asleep in `select` for good (3 runs of 3). If it is killed, its breakpoint stays, and the program dies of `SIGTRAP`.
Detaching instead worked in the one run that tried it. Before bug 44's fix, the same scene deadlocked the whole container, so that fix stays.

**Cause.** Not confirmed inside `gdb`. It gets no notice of the detach, so it still lists the thread, and seems to wait for a stop that cannot come.
The documents said that a debugger takes the detach for the thread's end, which was wrong.

**No fix was built.** The warning in the log now says to detach. Having the debugger call `PTRACE_CONT` instead should hang in the same way, since it would still believe the thread stopped. Left to try:

- Keep the debugger stopped, have it continue the helper until there is room, and then have it stop the helper and collect that stop. It would find things as it left them.
  But a tracer that follows system calls would lose its place, and the debugger would die if the pager did meanwhile.
- Have the helper exit under the debugger, which then gets a true notice, and make another. That needs a thread of the program, and the debugger has them all.

**Test.** `test_gdb_can_continue_after_the_container_has_needed_its_helper` in `tests/pager/test_debuggers.py` is expected to fail.
