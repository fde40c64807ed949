# Bug 64: on Linux 6.12, `MADV_DONTNEED` returned 0 and left old bytes

Status: partly fixed. Found by: an independent tester.

**Cause.** It is the kernel's. On registered memory the call drops the mapping lock while its event waits. If another thread splits the mapping in that
range meanwhile, as `mprotect` does, it discards only up to the split, and goes on from the old end. The pager forgot the cold pages of the whole range, but resident
ones kept their contents. Linux 7.3 does not do it.

**Fix.** The pager tries this once on its own memory. If the kernel has the flaw, then before it reads an event of a process with several threads, it
finds those that are in such a call and stops them, and no others, at the call's end. If a page is still there, the thread makes the call again.

**What is left.** The thread has to be found before its event is read. The pager asks until one is seen waiting, but misses it if the event takes the place of a
fault that has just been withdrawn, or is queued ahead of another's by a thread that has yet to fall asleep. A discard through an io_uring, or by a thread that
a debugger has, cannot be repeated. The kernel gives no way to look at an event without letting its thread go, and stopping all threads for
every event would disturb their calls.

**Cost.** On such kernels only: one more ioctl for each fault, a question to each thread for each event, and a ptrace stop of one thread for each discard. Not timed.

**Tests.** `test_a_discard_is_whole_though_its_mapping_is_split_meanwhile`, under qemu, fails on b583d3d and passes now. The tester's program failed within 6
rounds, and now passed 269. `test_so_is_a_discard_under_a_debugger` is expected to fail.
