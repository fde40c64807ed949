# Bug 297: an ignored `SIGCHLD` fails another thread's wait with `EINTR`

Status: open. Found by: an independent tester.

**How it shows.** One thread starts children and waits for them, others are in `epoll_wait`, and the program has no handler. With over a hundred stops a second, four waiters got `EINTR` 2 and 5 times in two runs of about 430 stops
and 2,600 children. On 7fd321d, on busier cores, it was 49 and 24 times.

**Cause.** By reading, it is that of the short count in [bug 59](bug-59-valid-calls-failed.md). The kernel drops no ignored signal that is meant for a traced thread, and if that one is stopped, wakes another. A stop takes threads and
lets them go one by one. So the one that is woken may not be traced yet, or any more, and then nobody restarts its call.

**What is left.** All of it; no fix was tried. No order of threads closes the window, since a `SIGCHLD` is meant for whichever thread made the child. Taking last, and letting go first, those that have children, and the first thread, might narrow it.
[Bug 291](bug-291-sigchld-failed-another-threads-wait.md) was the same with a window of 100 ms.

**Test.** `children_end_during_stops` in `test_stops.py` is expected to fail.
