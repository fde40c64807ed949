# Bug 301: a program could have the pager put its children outside their PID namespace

Status: fixed. Found by: an attack on the fix of bug 62, at 7b9a372.

**How it showed.** A program unshared its children's PID namespace and forbade itself `setns` with a seccomp filter. Once the pager had entered it, its next child was in the outer namespace. Nothing was logged.
It took a hostile program with `CAP_SYS_ADMIN` over its own PID namespace. No page was harmed.

**Cause.** The kernel gives such a process no thread, so a fix of [bug 62](bug-62-what-cannot-be-paged.md) had it step back into its own namespace for the helper's `clone`, and then return, past its filter.
The way back was a descriptor in the program's table. Another process that shared the table (`CLONE_FILES`) was not stopped, and put the outer namespace in its place with `dup2`.

**Fix.** At first that part of bab2fcd was undone. It is now back with two checks. A thread steps out only if its own filter allows `setns`. And the pager opens its children's namespace through a pidfd before and after,
which works for an empty one too, and kills the process if the two differ.

**Cost.** A process whose filter forbids `setns` stays resident, as part of bug 62. One whose descriptors are swapped at that moment is killed, with a message.

**Tests.** `tests/pager/test_pid_namespace.py`. The first failed in two runs of two with no check. That kill, which came in two of its first three runs, is now its expected failure. A child outside still fails it. The second holds the rule on filters.
