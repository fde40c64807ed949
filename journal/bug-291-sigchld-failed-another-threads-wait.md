# Bug 291: an ignored `SIGCHLD` failed another thread's wait after half of all stops

Status: fixed. Found by: an independent tester, attacking [a new way to stop threads](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone). It came with that, in 5ed291d.

**How it showed.** The first thread read from a child by `popen`, and another was in `epoll_wait`, or in `recv` with a timeout. That got `EINTR` 18 to 23 times in 37 stops, though the program had no handler. So it was on Linux 6.12.

**Cause.** By reading: the first thread stayed traced for 100 ms after the others were let go, so the kernel did not drop the signal. As that thread then stood at its breakpoint, the kernel woke another, whose call nobody restarted.

**Fix.** That design was undone, at the cost of all that it had gained. The tester's ideas for keeping it, of which one was [later tried](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone): drop that watch, or keep all threads traced for as long as any is.
An older and far shorter window of the same kind is [bug 297](bug-297-sigchld-fails-a-wait-at-a-stop.md).

**Tests.** `sigchld_comes_after_a_stop` in `test_stops.py` fails on 99e796d, and passes. It sends its signals after each of 20 stops, and fails if half of those see `EINTR`, so that bug 297 cannot fail it.
Three runs of the tester's case saw none in 111 stops.
