# Bug 311: a read from a disk, or a ring's worker, wrote to read-only memory

Status: fixed. Found by: reading the code for more of the kind of [bug 287](bug-287-recv-wrote-to-read-only-memory.md).

**How it showed.** While read-only memory was paged out, a `pread` of an uncached file into it succeeded in place of `EFAULT`, and changed it. So did an `IORING_OP_READ` that was linked to a waiting splice.

**Cause.** The pager makes such a mapping writable while it takes pages out, and stops the process so that nothing notices. But a thread that waits for a disk stops only when its call has ended, and counted as quiet meanwhile. A worker that
slept in a request was not stopped at all.

**Fix.** Before it changes a protection, the pager asks what the unfinished calls may copy to or from (`call_buffers.h`), and leaves out each mapping whose protection one of them would meet. For reads and writes that is their buffers, and for
any other call, a page from each argument. A worker's buffers cannot be known, so no unwritable page leaves until all workers are idle. If nothing else can be evicted, they are interrupted.

**Cost.** A process whose worker sleeps for long keeps its unwritable pages resident, and is stopped for 20 ms at each attempt on them. If those pages must leave, it stands still for two seconds first, and the request then fails with `EINTR`.
That is new, and counts under [bug 151](bug-151-stop-failed-ring-requests.md). Speed is otherwise unmeasured.

**Not covered.** Another process's `process_vm_writev`, and a call other than a read or write that sleeps on a disk and then follows a pointer into such memory. Both are by reading only.

**Tests.** In `test_stops.py`, `no_read_from_a_disk_writes_to_read_only_memory` failed 3 runs of 3 on 32d0031, and `no_rings_worker_writes_to_read_only_memory` 4 of 4. Both pass.
`request_waits_in_a_ring_beside_some_read_only_memory` guards the ordinary case.
