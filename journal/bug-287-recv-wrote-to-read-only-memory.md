# Bug 287: `recv` wrote to read-only memory

Status: fixed. Found by: an independent tester, attacking [a new way to stop threads](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone). It came with that, in 5ed291d.

**How it showed.** Threads waited in `recv` with `PROT_READ` buffers while read-only memory was paged out. In each of three runs, 27 to 84 calls succeeded in place of `EFAULT`, and the pages had changed. So it was on Linux 6.12.

**Cause.** The pager makes such a mapping writable while it takes pages out, and stops the process so that nothing notices. A thread that was left asleep in its call counted as stopped, but the kernel copied for it when data came.

**Fix.** That design was undone, at the cost of all that it had gained. The tester's idea for keeping it, which was [later tried](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone): interrupt every call before unwritable pages leave.

**Tests.** `no_waiting_call_writes_to_read_only_memory` in `test_stops.py` fails on 99e796d, and passes. In three runs of the tester's case, all of 43,000 calls failed as they should.
