# Bug 126: sendmmsg failed with EIO after it had sent a message

Status: fixed. Found by: an independent tester. It came with the fix of [bug 59](bug-59-valid-calls-failed.md).

**Cause.** The tracer adds what the rest of a message has sent to its `msg_len`. If that had gone cold and took over 100 ms to come back, it gave up.

**Fix.** Another thread brings the page in, however long that takes ([at first](bug-270-sendmmsg-failed-without-a-helper.md) it wrote the count too). The caller stays stopped until then, and the tracer goes on with the others.

**Cost.** A thread for each such part of a message; unmeasured.

**Tests.** `tests/pager/test_cold_count.py`. The tester's case held once.
