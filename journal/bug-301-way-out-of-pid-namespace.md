# Bug 301: a program could have the pager put its children outside their PID namespace

Status: fixed. Found by: an attack on the fix of bug 62, at 7b9a372.

**How it showed.** A program unshared its children's PID namespace and forbade itself `setns` with a seccomp filter. Once the pager had entered it, its next child was in the outer namespace. Nothing was logged.
It took a hostile program with `CAP_SYS_ADMIN` over its own PID namespace. No page was harmed.

**Cause.** The kernel gives such a process no thread, so a fix of [bug 62](bug-62-what-cannot-be-paged.md) had it step back into its own namespace for the helper's `clone`, and then return, past its filter.
The way back was a descriptor in the program's table. Another process that shared the table (`CLONE_FILES`) was not stopped, and put the outer namespace in its place with `dup2`.

**Fix.** That part of bab2fcd is undone: the pager has no program call `setns`. Comparing `ns/pid_for_children` before and after might also do. It was not tried, and a new namespace has no link to compare until it has a process.

**Cost.** That part of bug 62 is open again. Such a process stays resident, and if it fills the limit, the container is killed with a message. `test_any_process_is_paged[new-pids]` shows that, and is expected to fail.

**Test.** `tests/pager/test_pid_namespace.py` failed in two runs of two before the undoing. It passed twelve of twelve after it, ten of them on crowded cores.
The program that first showed the bug was run once more: it found nothing to swap, filled its limit, and was killed with bug 62's message.
