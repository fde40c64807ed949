# Bug 297: an ignored `SIGCHLD` failed another thread's wait with `EINTR`

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**How it showed.** One thread starts children and waits for them, others are in `epoll_wait`, and the program has no handler. With over a hundred stops a second, the waiters got `EINTR` now and then.

**Causes.** There are two.

1. The kernel drops no ignored signal that is meant for a traced thread, and if that one is stopped, wakes another. A stop took threads and let them go one by one. So the one that was woken might not be traced yet, or any more, and then nobody
   restarted its call. [Bug 291](bug-291-sigchld-failed-another-threads-wait.md) was the same with a window of 100 ms.
2. Nor does it drop one that is meant for a thread that blocks it, as glibc's `posix_spawn` does until it has unmapped the child's stack. That needs no pager: on one busy core, 14 of 1,500 children failed a wait so. But an
   unmapping can wait for the pager, and under steady paging four waiters got 125 to 253 such errors for 900 to 1,900 children.

**Fix,** for the first. A stop traces all threads before it interrupts any. It lets them go in one quick pass, beginning with those for which such signals are meant: the first thread, and those that have children.

| `EINTR` in runs of 3 s and about 400 stops | 32d0031 | now |
|---|---|---|
| `SIGWINCH` to the process, 1,800 a second | 5, 4, 16 | 0, 0, 0 |
| Children made by `vfork` | 10, 2, 4, 11 | 0, 2, 0, 0 |
| Children made by `posix_spawn` | 32, 12, 12 | 44, 8, 1 |

A tester also saw `write` and `MSG_WAITALL` come back short in programs with children, before and after this fix.

**What is left.** The second cause, for which no fix is left to try: the kernel holds an unmapping until its event has been read. Of the first:

- A process of over 32 threads is still taken one by one, since the throttle races it. Writers that wait for room are taken [last](bug-77-rest-of-a-write-went-to-another-file.md).
- Several threads have children, or two signals come within the microseconds in which the threads are traced.
- One thread is traced alone, while its call is completed, its discard checked, or its `vfork` has yet to return. Keeping all traced for that long would pass every signal through the pager, and keep debuggers out.

For the `vfork`, having the others wait up to 10 ms was tried. It gave no `EINTR` in four runs, but a program that called `popen` amid stops did half as much, so it was taken out.

Two more were tried, and not kept. One run of each scene, on Linux 7.3:

| | `children_end_during_stops` | `ignored_signals_come_as_many_threads_are_stopped` |
|---|---|---|
| Letting all threads go at once, by the tracer's exit | fails | fails |
| Tracing all before any is interrupted, however many there are | fails | passes |

Neither touches the second cause, which is the one that ordinary programs meet. The first has every next stop wait for that exit. The second has the throttle stop nobody until it has looked at every thread. That failed no call in
six runs of bursts beside 100 or 500 threads, but it would trade an `EINTR` for a wider [race at the limit](bug-49-paused-pager-fails-calls.md).

**Cost.** The first thread is interrupted up to about half a millisecond later, by the [cost of a look](bug-77-rest-of-a-write-went-to-another-file.md). A stop ends with one more read of `/proc` for each thread, up to 128. Neither was measured.

**Tests.** In `test_stops.py`, `ignored_signals_come_as_a_stop_begins_and_ends` fails on 32d0031, and passes. `ignored_signals_come_as_many_threads_are_stopped` and `children_end_during_stops` are expected to fail.
