# Bug 331: `gdb` on a stopped process hung the container

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester, attacking the fix of [bug 284](bug-284-gdb-hangs-after-letting-the-helper-go.md).

**How it showed.** After `kill -STOP` and `gdb -p`, a neighbour that needed room stood still for good.

**Cause.** A `SIGSTOP` was pending for the helper, so `PTRACE_CONT` took it only to its next stop. The end of each pause then sent it another.

**Fix.** With a `SIGSTOP` pending, the debugger is made to detach from the helper, as before bug 284's fix. And a helper that has stopped by itself during a pause is sent none, and its stop is left for the debugger to see.

**What is left** is bug 284, for such a process: `gdb` loses the thread. It detached in both of the tester's cases, with a warning; that `continue` can hang is inferred from that bug.
Left to try: to have the debugger discard the pending signal, and to send it again afterwards.

**Cost.** None known.

**Tests.** `test_a_neighbour_gets_room_while_gdb_has_a_process_that_was_stopped` in `tests/pager/test_debuggers.py` hung without the fix, and passed 12 of 12 with it.
`test_gdb_keeps_the_helper_of_a_process_that_was_stopped` is expected to fail.
