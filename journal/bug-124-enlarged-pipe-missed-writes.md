# Bug 124: A pipe that was enlarged while a `vmsplice` waited gave stale bytes

Status: partly fixed. Found by: a test of the fix of [bug 27](bug-27-pipes-missed-writes.md).

**How it showed.** Under `run`, a `vmsplice` of shared pages waited for room, and another thread enlarged the pipe. The reader missed later writes to 223 of 240 pages.

**The cause.** The pager noted only as many pages as the pipe could hold when the call began. The rest came in read-only, and left again unchecked.

**The fix.** The pipe is not asked. Every shared page that a call names counts as written until the call has ended, even if it leaves meanwhile, so
it is checked for references whenever it leaves. The first `fs.pipe-max-size` bytes do not leave at all, which closes the gap between check and punch for them.

**What remains,** by reading. A process with `CAP_SYS_RESOURCE` can make a pipe larger than `fs.pipe-max-size`. A call that waits on such a pipe can take one of the further
pages between its check and its punch. For a pipe that was that large before the call, this gap is new: it is the price of mending
[bug 117](bug-117-vmsplice-waited-for-a-pipes-lock.md). Keeping all that a call names would close it, but a program that offers the whole rest of a large buffer
in each call could then be killed at its limit. It has no test of its own, as the tests run without that capability. The expected failure in `test_splices.py` shows the same gap under `attach`.

**The cost.** Up to `fs.pipe-max-size` stays resident for each thread that is in such a call, rather than its pipe's capacity. The pager's work for a call grows
with the length that it names, up to 2 GiB. Neither was measured.

**Tests.** The hazard `cold_shared_pages_stay_in_a_pipe_that_grew_while_the_call_waited` failed without the fix, and passes. The program that showed the bug found 0 of 240 pages stale.
