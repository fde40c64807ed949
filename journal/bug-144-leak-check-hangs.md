# Bug 144: a program with a leak check that was larger than its limit hung at its exit

Status: fixed. Found by: an independent tester.

**How it showed.** A program of 100 MiB, built with AddressSanitizer, never ended under a limit of 64.

**Cause.** The check stops every thread with ptrace, the helper too, from a process that shares the memory. It then reads the whole heap, and nothing could leave to make room.

**Fix.** When eviction is stuck behind such a tracer, the pager borrows its thread and has it detach from the helper. Refusing the attach with the seccomp filter also worked, but only under `run`.

**Cost.** The check waits about 0.2 s for that. By reading, one that stops the helper in the middle of a reference check still meets [bug 44](bug-44-debugger-deadlock.md).

**Tests.** `tests/pager/test_leak_check.py`. The one under `run` fails on 233727e; both passed 25 times running, five at once on four cores.
