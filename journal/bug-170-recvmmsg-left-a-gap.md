# Bug 170: a record in the middle of a `recvmmsg(MSG_WAITALL)` comes back short

Status: partly fixed. Found by: an independent tester.

**Now:** the call is refused. That leaves only a process that has yet to get the filter, under `attach`. See [refusing calls](refusing-calls.md). What follows is from before that.

**How it shows.** On a busy stream, the call returns all its records, but one is short, and so each later one begins at another place than the program expects. Every length is true.

**Cause.** With a stop pending, the kernel ends a record short, and goes on to the next if more has come meanwhile. The pager completes only the last.

**Tried, and undone.** A thread of the pager's moved the bytes down through the program's buffers. That passed the test and the tester's case. But it [went on after an `exec`](bug-215-mending-went-on-after-exec.md), and once
bound to the helper it [lost bytes when that left](bug-233-mending-lost-bytes.md). Both are worse than this bug. Keeping all threads stopped until the bytes are moved was weighed, and not tried:
a move that ends half way, for want of memory or with its pager, would leave wrong bytes where there is now a true length.

[Stops that left the thread in its call](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone) took the test from 48 failures in 48 runs to none, though not amid ignored signals. They made worse bugs too, and were undone. Mending them is left to try.

**Test.** `recvmmsg_leaves_no_gap_in_a_busy_stream` in `test_stops.py`. `test_first_stop.py` shows what is left, as an expected failure.
