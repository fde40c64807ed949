# Bug 15: the pager put a user's registers into a setuid program

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** A second thread called `exec` while the pager was seeing the first one's `write` through. The new
program, setuid root, then ran from the first thread's registers.

**Cause.** The thread that calls `exec` takes over the first thread's id, and the pager did not ask to be told.

**Fix.** `PTRACE_O_TRACEEXEC`: the kernel refuses requests for that id until the exec is reported, and the pager then forgets
what it knew. A thread that is seized just as its exec ends reports nothing; that shows as an id that has gone although nobody
reaped it, and is treated alike.

**Cost.** None.

**Test.** `test_a_program_started_by_a_second_thread_gets_none_of_the_firsts_registers` in `tests/pager/test_misused_pager.py`;
it fails on b583d3d. The second path was found by reading, and has no test of its own.
