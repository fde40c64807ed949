# Bug 178: a process that its seccomp filter killed reported success

Status: partly fixed. Found by: an independent tester.

**Cause.** `SECCOMP_RET_KILL_THREAD` takes the process with it only if the thread is the last, and the helper was still there. The pager then had the helper exit with the first
thread's exit code, which for a signal is 0.

**Fix.** The helper ends with the status of the program's last thread. The kernel keeps only the first one's, so the pager hears of each exit in the processes that it has attached to, from
taskstats; [at first](bug-290-joined-thread-gave-the-status.md) it was the process connector. If the thread died of `SIGSYS`, the helper makes a call for which its own filter kills the process. For any other
signal the process gets `SIGKILL`. In the one run that allowed a core, none was written: the helper has no root to write it in.

**What is left.** A pager that runs outside the host's PID or network namespace, without `CAP_NET_ADMIN` or on Linux 6.14, hears of no exit, and one that is paused misses those after the first few thousand. It then goes by the first thread,
which is wrong if that has left earlier, and the last is killed so or makes a bare `exit`.

## Why no fix is possible

There, `cn_proc_mcast_ctl()` ignores the subscription, and taskstats refuses one likewise. A thread other than the first is reaped as it exits, unless it is traced, and tracing all threads for good shuts
out debuggers. From Linux 6.15 a pidfd keeps its thread's status, which is left to try: it would take a descriptor for each thread, and still miss one that begins and ends between two scans.

**Cost.** The pager has one more socket, whose filter the kernel runs for each exit on the host, and
sets that filter anew for each process. Not timed.

**Tests.** `test_a_process_that_its_filter_kills_reports_that`. Its last two cases fail on 7fd321d. `test_so_it_does_under_a_pager_in_a_pid_namespace_of_its_own` is expected to fail.
