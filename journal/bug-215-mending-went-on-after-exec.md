# Bug 215: the pager copied memory inside a setuid program, as its caller chose

Status: fixed. Found by: an independent tester, attacking the fix of bug 170.

**Cause.** A thread of the pager's closes the gaps between a call's records, by the caller's id. If that is the first thread, an `exec` by another hands the id to the new program, and the copying went on there.
Adding to the length of a message of `sendmmsg` had the same flaw, by reading.

**Fix.** For a first thread that has company, both go by the helper's id, which an `exec` ends. The helper's filter lets it call none itself.

**Cost.** In such a process without a helper, the records stay as the kernel left them, with their true lengths.

**Test.** `exec_comes_while_records_are_mended` in `test_racing_calls.py`, with an ordinary successor. It failed without the fix, and passes. The tester's case, with a setuid one, held three times.
