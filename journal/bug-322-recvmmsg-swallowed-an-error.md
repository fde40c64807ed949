# Bug 322: a stop during `recvmmsg` swallowed the socket's error

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester, by reading.

**How it showed.** A `recvmmsg` on a connected UDP socket had one datagram of two when the pager stopped it. An `ECONNREFUSED` came during the stop, and no call ever reported it.

**Cause.** A `recvmmsg` that is cut short leaves the interruption in the socket, as the error of the next call. The pager takes that out by reading `SO_ERROR`. It did so as the stop ended, and so took any true error that had come meanwhile.

**Fix.** It does so as soon as it sees that the thread has stopped. A later error stays in the socket, and ends the call with its count, as in Linux. It costs one more `ptrace` call for each thread in a stop; unmeasured.

**What is left.** An error that comes between the interruption and that look, which is usually under a millisecond. The call then returns its true count, and the error is lost.

## Why no fix is possible

For what is left, while a stop interrupts the call. `poll` shows only that the socket has an error, every call that tells which one clears it, and none can put it back. Leaving it there would fail the next call with error 512.
And `do_recvmmsg()` itself overwrites an error that comes just before it stores the interruption. Only [not interrupting the call](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone) would help.

**Tests.** In `test_stops.py`, `a_sockets_error_comes_while_recvmmsg_is_stopped` fails on 32d0031, and passes. `a_sockets_error_comes_just_as_recvmmsg_stops` is expected to fail.
