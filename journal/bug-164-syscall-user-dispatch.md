# Bug 164: a program that used syscall user dispatch hung when the pager attached

Status: fixed. Found by: an independent tester.

**Cause.** The calls that the pager injects were dispatched to the program, as `SIGSYS`. That was taken for a passing failure, and tried for ever.

**Fix.** Dispatch is switched off, with ptrace, while the pager has the thread make calls, and is then put back.

**Cost.** One more ptrace request for each thread that is taken over.

**Tests.** The hazard `system_calls_are_dispatched_to_the_program` fails on 233727e, and passes. The tester's case held once. The form of Linux 6.17, with calls dispatched inside a range, is handled but was not run.
