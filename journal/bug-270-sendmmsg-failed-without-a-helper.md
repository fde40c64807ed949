# Bug 270: `sendmmsg` failed with `EFAULT` after it had sent, if the helper stepped aside

Status: fixed. Found by: an independent tester, attacking the fix of [bug 233](bug-233-mending-lost-bytes.md).

**How it showed.** A program's first thread sent a stream with `sendmmsg`, while another made calls for which the helper is dismissed. The call failed though part of its message had gone out, so the
program sent that again, and the receiver got a wrong stream. Most other calls were short.

**The cause.** When a message's `msg_len` was cold, another thread of the pager added to it, [by way of the helper's id](bug-126-sendmmsg-failed-after-sending.md), since an `exec` can give the first thread's id to another program.
Without the helper that failed, or no step was begun.

**The fix.** Only the tracer writes the count, to a thread that it has stopped. The other thread just faults the page in for writing, by a `process_vm_writev` that has nothing to copy, which can harm no program. If the page has left again,
they try again, up to 100 times. After that the message does not count, as in Linux when its header has been unmapped. The helper is no longer needed.

**The cost.** None.

**Tests.** The second case of `test_cold_count.py` failed in 1 run of 2 on 7fd321d, and passed 3 of 3. The tester's program had given a wrong stream in 2 runs of 4; now none of its calls failed or was short in 6 runs.
