# Bug 178: a process that its seccomp filter killed reported success

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**Cause.** `SECCOMP_RET_KILL_THREAD` takes the process with it only if the thread is the last, and the helper was still there. The pager then had the helper exit with the first
thread's exit code, which for a signal is 0.

**Fix.** The helper ends with the status of the program's last thread. The kernel keeps only the first one's, so the pager hears of each exit in the processes that it has attached to, from
taskstats; [at first](bug-290-joined-thread-gave-the-status.md) it was the process connector. If the thread died of `SIGSYS`, the helper makes a call for which its own filter kills the process. For any other
signal the process gets `SIGKILL`. In the one run that allowed a core, none was written: the helper has no root to write it in.

A pager that runs outside the host's PID or network namespace, without `CAP_NET_ADMIN` or on Linux 6.14, hears of no exit, and one that is paused misses those after the first few thousand. It used to guess
from the first thread, and so could still report success. Now it takes that thread's status only if the process has never had another, which shows in the process's clock: that keeps the time of threads that have gone.

**What is left.** Otherwise such a pager kills the process, and logs why. So no status is wrong in silence, but a process that would have ended well can end by `SIGKILL`. That takes a bare `exit` in the last
thread, where the C libraries use `exit_group`. Threads that had all ended when the pager attached [do not count](bug-329-deaf-pager-killed-after-an-exec.md).

## Why no fix is possible

There, `cn_proc_mcast_ctl()` ignores the subscription, and taskstats refuses one likewise. A thread other than the first is reaped as it exits, unless it is traced, and tracing all threads for good shuts
out debuggers. From Linux 6.15 a pidfd keeps its thread's status. That would spare some of these kills, but not on 6.12, nor for a thread that begins and ends between two scans. It was not built.

**Cost.** The pager has one more socket, whose filter the kernel runs for each exit on the host, and
sets that filter anew for each process. Not timed. And the kills above, where the guess was sometimes right.

**Tests.** In `test_last_threads.py`, the last two cases of `test_a_process_that_its_filter_kills_reports_that` fail on 7fd321d, and both of `test_it_guesses_no_other` on 32d0031.
`test_it_need_not_kill_for_that` and `test_nor_does_a_pager_that_has_slept_through_thousands_of_exits` are expected to fail, and accept only the kill with its message.
