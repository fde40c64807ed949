# Bug 170: a record in the middle of a `recvmmsg(MSG_WAITALL)` came back short

Status: fixed. Found by: an independent tester.

**How it showed.** On a busy stream, the call returned all its records, but one was short, and so each later one began at the wrong place.

**Cause.** With a stop pending, the kernel ends a record short, and goes on to the next if more has come meanwhile. The pager completed only the last.

**Fix.** Before the thread goes on, the bytes are moved down through its buffers until only the last record is short, and the lengths are mended (`stream_records.h`). The call is then completed as before.
Records with ancillary data are left as they are, with their true lengths.

**Cost.** A thread of the pager's, and a read of the records' headers, for each such call that a stop finds. Unmeasured. Buffers beyond the returned count may have been written to.

**Tests.** The hazard `recvmmsg_leaves_no_gap_in_a_busy_stream_despite_stops` fails on 233727e, and passes. The tester's case held three times.
