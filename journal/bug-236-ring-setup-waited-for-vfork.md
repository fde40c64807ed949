# Bug 236: `io_uring_setup` waited for another thread's `vfork` child

Status: fixed. Found by: an independent tester. The fix of [bug 227](bug-227-ring-setup-went-on-after-exec.md) had made it.

**Cause.** The first thread's call waited until no other thread was in `clone`. One that has made a child in the manner of `vfork`, as `posix_spawn` does, stays there until the child calls `exec`. If the child waited for the ring, that was for ever.

**Fix.** A thread whose wait channel shows that it has made its child no longer counts. That child could be a thread, so the pager goes on only after a look that has found no new one.

**Cost.** None. On a kernel that names no wait channels, the call waits as before.

**Test.** `ring_is_made_while_another_thread_waits_for_its_vfork_child` in `test_self_confinement.py` hung without the fix, and passed 11 times with it. The case of bug 227 spoiled none of 477 rounds.
