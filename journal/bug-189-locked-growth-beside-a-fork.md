# Bug 189: extending locked memory hung for good if another thread forked meanwhile

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: reading the fix of [bug 96](bug-96-realloc-of-locked-memory-hangs.md).

**Cause.** That fix filled the pages through the fork barrier, which the event of `mremap` does not hinder. But a fork does, and the pager lets no fork past the
barrier until the layout is at rest, which it is not until the pages have been filled.

This may be the hang that a tester saw once in 30 runs, with a thread that toggled `mlockall(MCL_ONFAULT)` beside forks and moves. There is no record to prove it.

**Fix.** A process gets a third userfaultfd, which has nothing registered, so that no event ever concerns it. A forked child does not inherit that one, so its helper makes another.

A child has no helper for its first milliseconds, and the call then keeps it from getting one. Until then, and only during a fork, the pager unregisters each private page that the call waits for, which no event hinders. It reads
the page, so that the kernel maps zeros, and registers it again. Nothing can end that filling when room is short, so growth beyond the limit ends the container.

**What is left.** The same with shared memory, whose pages have contents. The child inherits no locks, so in those milliseconds it would have to lock the memory anew, start a thread, and fork. Writing the pages to the file would charge them to the
pager. Left to try is a third userfaultfd that children inherit, which would add an event to every fork of every program.

**Cost.** One more descriptor for each process that has a helper, and three more exchanges with a child's. That was not measured.

**Tests.** `locked_mappings_grow_and_move_while_another_thread_forks` hung on 233727e, and now passed nine times. `test_locked_memory_can_grow_beside_a_fork_in_a_child_that_has_its_helper` hung before children
got their own. The hazard `locked_mappings_grow_and_move_beside_forks_in_new_children` hangs on 32d0031. With shared memory it is `test_so_can_locked_shared_memory`, which is expected to time out.
