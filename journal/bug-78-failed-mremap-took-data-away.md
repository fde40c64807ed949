# Bug 78: a failed mremap had moved part of the block away

Status: open. Found by: an independent tester.

**Cause.** The head of a block that is mapped afresh is a mapping of its own under a pager ([bug 59](bug-59-valid-calls-failed.md)). Linux 6.17 and later move
several mappings one by one, refuse at the first that is registered, and undo nothing.

**Tried.** The pager now registers such a head as soon as it has read of the unmapping, and it then merges. But reading that event lets the thread go, and the
tester's program writes at once: its `mremap` succeeded in 6 of 8 runs, where it had in none. A head that is unmapped first, and mapped by a second call,
raises no event at all.

Referring `mremap` to the pager would leave no window, but only under `run`, and would let every such call of any program
[fail with `EINTR`](bug-43-priority-inheriting-mutex-aborted.md). That was not built.

**Tests.** `block_is_moved_after_its_head_was_unmapped_and_mapped_again` in `test_open_bugs.py` is expected to fail.
