# Bug 227: the pager finished an `io_uring_setup` inside a setuid program

Status: fixed. Found by: an independent tester, attacking the fix of bug 15.

**How it showed.** The first thread made rings while another called `exec`. In the new program a bit was cleared, or a ring's parameters were written, at an address that the old one had chosen; or a call's result was replaced.

**Cause.** A stop does not end an `exec` that is under way, and that takes over the first thread's id. Setting up a ring takes several steps, each of which went by the id. [Bug 215](bug-215-mending-went-on-after-exec.md) was of the same kind.

**Fix.** Before it reads a first thread's arguments, the pager waits until every other thread has stopped, or sleeps in a call that is neither `exec` nor `clone`. No `exec` can begin during the stop.
The other uses of a stopped thread were read for the same flaw. Within one job of the tracer's, the kernel itself refuses ptrace calls on an id that has been taken over.
Removing a dismissed helper's code was a second job, and could have unmapped the next program's pages; it now looks first whether the code is there. That has no test.

A process that shares memory and traces the helper is made to detach from it. If it called `exec` just then, the next program was; the pager now looks again once it has stopped. That has no test either.

**Cost.** A first thread's `io_uring_setup` waits for the other threads, and fails with `ENOSYS` if a debugger has any of them. Speed is unmeasured.

**Tests.** `exec_comes_while_a_ring_is_set_up` in `test_self_confinement.py`, with an ordinary successor, failed without the fix and passes. The tester's case, with a setuid one, spoiled none of 1,022 rounds in three runs.
