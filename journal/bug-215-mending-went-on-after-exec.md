# Bug 215: the pager copied memory inside a setuid program, as its caller chose

Status: fixed. Found by: an independent tester, attacking the fix of bug 170.

**Cause.** A thread of the pager's closed the gaps between a call's records, by the caller's id. If that is the first thread, an `exec` by another hands the id to the new program, and the copying went on there.
Adding to the length of a message of `sendmmsg` had the same flaw, by reading.

**Fix.** The fix of [bug 170](bug-170-recvmmsg-left-a-gap.md) is undone. The tracer writes a message's length itself, with ptrace. Only if it cannot does another thread, and for a first thread that has company, by the helper's id, which an `exec` ends.

**Cost.** Bug 170 is back. In such a process without a helper, a message that a stop has cut stays short, with its true length.

**Test.** `exec_comes_while_records_are_mended` in `test_racing_calls.py`, with an ordinary successor. It failed with the mending, and passes.
