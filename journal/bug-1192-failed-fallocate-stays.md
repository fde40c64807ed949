# Bug 1192: a `fallocate` that failed was not undone

Status: fixed. Found by: an independent check of real programs. A fix of [bug 370](bug-370-one-large-fallocate.md) caused it.

**How it showed.** The call ended with `ENOSPC`, and left the tmpfs full.

**Cause.** The kernel takes back only the pages that nobody has used, and a thread of the agent had read them.

**Fix.** That part of the agent has been removed.

**Cost.** A large `fallocate` passes the limit again, until it returns.

**Test.** `overfill` in `tests/swap/test_allocated_files.py`.
