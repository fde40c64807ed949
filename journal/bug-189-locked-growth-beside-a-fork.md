# Bug 189: extending locked memory hung for good if another thread forked meanwhile

Status: partly fixed. Found by: reading the fix of [bug 96](bug-96-realloc-of-locked-memory-hangs.md).

**Cause.** That fix filled the pages through the fork barrier, which the event of `mremap` does not hinder. But a fork does, and the pager lets no fork past the
barrier until the layout is at rest, which it is not until the pages have been filled.

This may be the hang that a tester saw once in 30 runs, with a thread that toggled `mlockall(MCL_ONFAULT)` beside forks and moves. There is no record to prove it.

**Fix.** A process gets a third userfaultfd, which has nothing registered, so that no event ever concerns it.

**What is left.** A forked child does not inherit that one, and still uses its barrier. It inherits no locks either, so it would have to lock memory anew, have several threads, and fork.
Its helper could make one, but only under the program's own seccomp filter, which may [kill for that](../docs/limits.md#kills) where the pager cannot suspend it.

**Cost.** One more descriptor for each program that the pager attaches to.

**Tests.** `locked_mappings_grow_and_move_while_another_thread_forks` hung on 233727e, and now passed nine times. `test_locked_memory_can_grow_beside_a_fork_in_a_forked_child` is expected to fail.
