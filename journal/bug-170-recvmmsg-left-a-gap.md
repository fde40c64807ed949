# Bug 170: a record in the middle of a `recvmmsg(MSG_WAITALL)` came back short

Status: partly fixed. Found by: an independent tester.

**How it showed.** On a busy stream, the call returned all its records, but one was short, and so each later one began at another place than the program expected. Every length was true.

**Cause.** With a stop pending, the kernel ends a record short, and goes on to the next if more has come meanwhile. The pager completed only the last.

**Tried, and undone.** A thread of the pager's moved the bytes down through the program's buffers. But it [went on after an `exec`](bug-215-mending-went-on-after-exec.md), and once
bound to the helper it [lost bytes when that left](bug-233-mending-lost-bytes.md).

**Fix.** No stop is pending during the call any more. The thread [stops when it has returned](bug-77-rest-of-a-write-went-to-another-file.md), whether it was asleep in the call or running. When the pager needs a thread and has only this one, it waits 200 ms for that.

**What is left.** [The few stops that still interrupt a call](../docs/limits.md#stops), above all one that meets an ignored signal.

## Why no fix is possible

Those interruptions [cannot be avoided](bug-77-rest-of-a-write-went-to-another-file.md#why-no-fix-is-possible), and by the time a tracer hears of one, the later records are filled. Bytes cannot be put back into a socket.
Only moving them remains, with every thread stopped. They may be cold, their room may have to come from an eviction that waits for the tracer, and the kernel has by then split any ancillary data at the wrong place.
That was not tried, since both earlier forms of it were worse than the bug.

**Cost.** See bug 77.

**Tests.** `recvmmsg_leaves_no_gap_in_a_busy_stream` in `test_racing_calls.py` failed 48 runs of 48 on 7fd321d, and now none of 48, eight at a time on four cores. The tester's case held three times.
`recvmmsg_leaves_no_gap_amid_ignored_signals` is expected to fail.
