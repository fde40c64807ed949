# Bug 139: a large core on tmpfs was emptied

Status: fixed. Found by: the check of the promises.

**How it showed.** `make promises` found no cold pages in a core on tmpfs.

**Cause.** The fix of bug 32 refused to add more than half the limit to such a core, in any container.

**Fix.** It now refuses only in a container that has a total, where the core is marked invalid and the log says why.

**Cost.** A container without a total can take its host's memory that way, for [one core at a time](bug-32-pager-takes-host-memory.md).

**Test.** `test_without_a_total_a_core_on_tmpfs_is_whole` in `tests/pager/test_core_dumps.py`.
