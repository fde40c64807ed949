# Bug 170: a record in the middle of a `recvmmsg(MSG_WAITALL)` comes back short

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**Now:** the call is refused. See [refusing calls](refusing-calls.md). Under `attach` a process is stopped before it has that filter, and there the pager [closes the gaps](#closing-the-gaps-at-the-first-stop).

**How it shows.** On a busy stream, the call returns all its records, but one is short, and so each later one begins at another place than the program expects. Every length is true.

**Cause.** With a stop pending, the kernel ends a record short, and goes on to the next if more has come meanwhile. The pager completes only the last.

**Tried, and undone.** A thread of the pager's moved the bytes down through the program's buffers. That passed the test and the tester's case. But it [went on after an `exec`](bug-215-mending-went-on-after-exec.md), and once
bound to the helper it [lost bytes when that left](bug-233-mending-lost-bytes.md). Both are worse than this bug.

[Stops that left the thread in its call](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone) took the test from 48 failures in 48 runs to none, though not amid ignored signals. They made worse bugs too, and were undone.

## Closing the gaps at the first stop

A process without the filter has no cold page, so the move needs no thread of its own and no helper. The tracer makes it as soon as the thread has stopped (`record_gaps.h`), and the last record is then completed as before.

| what could spoil a move | |
|---|---|
| An `exec` | It goes through `/proc/PID/mem`, which stays with the old memory. |
| No room for a gap's pages | Each place is first rewritten with its own bytes. If that fails, nothing moves, and the lengths stay true. |
| The pager's death, or a write that fails all the same | The process is killed. Neither has a test. |

**What is left.** A record in the middle is still short, with its true length, if the records share a buffer, since their bytes are gone; if they have room for ancillary data, which ends a record short
without a pager too, so that such a program must go by `msg_len`; if the container has no room for the gap; or beyond 1 GiB or 65,536 buffers after the gap. No fix is left to try for the first two.
Killing the process there was not built: it would hit those that go by `msg_len`, and are right today.

**Cost.** None for any other call. Not timed.

**Tests.** `recvmmsg_leaves_no_gap_in_a_busy_stream` in `test_stops.py`. In `test_first_stop.py`, `test_it_leaves_no_gap_between_the_records_of_a_recvmmsg` checks every byte of four streams, and fails on e2fe245b.
The one whose records share a buffer is expected to fail.
