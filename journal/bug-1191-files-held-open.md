# Bug 1191: the agent kept a job's file open

Status: fixed. Found by: an independent check of real programs. A fix of [bug 370](bug-370-one-large-fallocate.md) caused it.

**How it showed.** A job deleted a large tmpfs file, and got `ENOSPC` for the next. Leases on such a file were broken or refused.

**Cause.** A thread of the agent opened and mapped the file of each large `fallocate`, to clear its pages.

**Fix.** That part of the agent has been removed.

**Cost.** A large `fallocate` passes the limit again, until it returns.

**Test.** `replace` and `lease` in `tests/swap/test_allocated_files.py`.
