# Bug 311: a read from a disk, or a ring's worker, wrote to read-only memory

Status: fixed. Found by: reading the code for more of the kind of [bug 287](bug-287-recv-wrote-to-read-only-memory.md).

**Now:** unwritable private memory stays resident, so no mapping is ever made writable. See [refusing calls](refusing-calls.md). What follows is from before that.

**How it showed.** While read-only memory was paged out, a `pread` of an uncached file into it succeeded in place of `EFAULT`, and changed it. So did an `IORING_OP_READ` that was linked to a waiting splice.

**Cause.** The pager makes such a mapping writable while it takes pages out, and stops the process so that nothing notices. But a thread that waits for a disk stops only when its call has ended, and counted as quiet meanwhile. A worker that
slept in a request was not stopped at all.

**Fix.** Before it changes a protection, the pager asks what the unfinished calls may copy to or from (`call_buffers.h`), and leaves out each mapping whose protection one of them would meet. For reads and writes that is their buffers, and for
any other call, a page from each argument. Workers that run or wait for a disk get 20 ms to finish.

**Cost.** A region that such a call names stays resident until that has ended. The stop can last 20 ms longer. Unmeasured.

**What is left.** A worker that sleeps on, in a request that may never end or on a slow disk, and wakes while the mapping is writable. Nothing shows its buffers, or the requests that are linked to its own.

**Tried, and undone.** Keeping all unwritable pages while a worker was in a request, and interrupting it when nothing else could leave. That ended the wrong write, but made [bug 330](bug-330-waiting-request-failed-for-read-only-memory.md),
which comes to correct programs, whereas this takes a request that ought to fail. Left to try: a way to evict such pages without making them writable. `UFFDIO_MOVE` has none.

**Not covered.** Another process's `process_vm_writev`, and a call other than a read or write that sleeps on a disk and then follows a pointer into such memory. Both are by reading only.

**Tests.** In `test_stops.py`, `no_read_from_a_disk_writes_to_read_only_memory` failed 3 runs of 3 on 32d0031, and passes. `no_rings_worker_writes_to_read_only_memory` is expected to fail.
