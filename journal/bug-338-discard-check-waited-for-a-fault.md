# Bug 338: on Linux 6.12, a discard and then `mmap(MAP_POPULATE)` held up all faults for seconds

Status: fixed. Found by: an independent tester, in the fix of [bug 64](bug-64-discard-leaves-old-bytes.md).

**Cause.** The pager waits for the threads that it has seen in a discard to stop, and serves no fault meanwhile. One could have gone on to a call that waits for a page, which a stop does not end. The pager then waited until its patience ran out.

**Fix.** A thread that waits for a page has left its discard, and is not waited for.

**Cost.** One more read in `/proc` for each look at a sleeping thread.

**Tests.** `test_no_fault_waits_for_a_thread_that_has_left_its_discard`, in `make test-long`. Run once with five rounds, it passed; on 32d0031 its first two rounds showed the stall.
The tester's program stalled in 3 runs of 6 under qemu before, and in none of 5 after; the guest's time ran out during a sixth. The tests of split discards in `test_cgroup_v2.py` that hold a thread still pass.
