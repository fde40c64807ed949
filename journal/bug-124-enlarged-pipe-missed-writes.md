# Bug 124: A pipe that was enlarged while a `vmsplice` waited gave stale bytes

Status: fixed. Found by: a test of the fix of [bug 27](bug-27-pipes-missed-writes.md).

**Now:** all the shared pages that a call names stay, and a call that names too many is refused. See [refusing calls](refusing-calls.md). What follows is from before that.

**How it showed.** Under `run`, a `vmsplice` of shared pages waited for room, and another thread enlarged the pipe. The reader missed later writes to 223 of 240 pages.

**The cause.** The pager noted only as many pages as the pipe could hold when the call began. The rest came in read-only, and left again unchecked.

**The fix.** Every shared page that a call names counts as written until the call has ended, even if it leaves meanwhile, so
it is checked for references whenever it leaves. The first `fs.pipe-max-size` bytes do not leave at all, which closes the gap between check and punch for them.
A process with `CAP_SYS_RESOURCE` can make a larger pipe. So a call that names more shared memory than that has its pipe asked for its size, by an
[errand](bug-121-tracer-waited-for-a-socket.md), since [the pipe's lock can be held for ever](bug-117-vmsplice-waited-for-a-pipes-lock.md). That much then stays.

A pipe that such a process enlarges beyond the maximum while the call waits, or whose lock is held too long to ask, can still take one of the further
pages between its check and its punch. The pager finds that out afterwards, and makes writes to the page wait until the pipe has been read, as for bug 27.

**What remains.** The first two rows of what remains of bug 27, for such a pipe: a hang if the waiting writer is the one to read it, and old bytes after a write through a mapping that `mremap` has extended in place meanwhile.
Keeping all that a call names would kill, at its limit, a program that offers the whole rest of a large buffer
in each call. Stopping the caller for each such eviction fails just when it matters: a call that is taking pages does not stop, and may be waiting for that eviction's room. Neither was built.

**The cost.** Up to `fs.pipe-max-size`, or the pipe's size, stays resident for each thread that is in such a call. The pager's work for a call grows
with the length that it names, up to 2 GiB, and a locked pipe can hold up referred calls for 100 ms. None of that was measured.

**Tests.** The hazard `cold_shared_pages_stay_in_a_pipe_that_grew_while_the_call_waited` failed without the fix, and passes. The program that showed the bug found 0 of 240 pages stale.
`test_guest_kernel.py` has the larger pipe, under qemu, with a pager that stalls before its punch: one that is large from the start, one that grows, and the hang, which is expected to fail.
That stall used to be spent on the pager's trial of its own steps, which it no longer is.
