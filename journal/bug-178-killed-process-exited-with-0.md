# Bug 178: a process that its seccomp filter killed reported success

Status: partly fixed. Found by: an independent tester.

**Cause.** `SECCOMP_RET_KILL_THREAD` takes the process with it only if the thread is the last, and the helper was still there. The pager then had the helper exit with the first
thread's exit code, which for a signal is 0.

**Fix.** If that thread died of `SIGSYS`, the helper makes a call for which its own filter kills the process. For any other signal the process gets `SIGKILL`. In the one run that
allowed a core, none was written: the helper has no root to write it in.

**What is left.** The kernel keeps the status of the first thread only. If that has left earlier, and the last is killed so or makes a bare `exit`, the process ends with the first one's
status. A tracer would see the other's, but the pager cannot trace all threads for good without shutting out debuggers.

**Tests.** `test_a_process_that_its_filter_kills_reports_that`. Its first case fails without the fix, and its last is expected to fail.
