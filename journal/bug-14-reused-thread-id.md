# Bug 14: a container read another's memory

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** A container let its helper exit and answered in its place. Once a neighbour had the helper's thread id,
the pager read the neighbour's memory, and gave it to the first as its own pages.

**Cause.** The pager read by thread id, and took an open socket as proof that the helper lived.

**Fix.** `ThreadHandle` holds a pidfd of the helper, opened while that is still our tracee. A read counts only if the thread
lives afterwards. Descriptors are taken through the pidfd, writes go through ptrace, and a seizure is checked the same way. A container
that has taken the place of its helper is killed.

**Cost.** One more descriptor for each process, and two `poll` calls for each read; not measured.

**Test.** `test_nothing_is_read_from_whoever_gets_a_dead_helpers_id` in `tests/pager/test_misused_pager.py`; it fails on b583d3d.
