# Bug 1190: the agent refilled a punched hole with zeros

Status: fixed. Found by: an independent check of real programs. A fix of [bug 370](bug-370-one-large-fallocate.md) caused it.

**How it showed.** With no fault. A program allocates a large tmpfs file, punches a hole, and serves that from its own userfaultfd. It read zeros there.

**Cause.** A thread of the agent followed each large `fallocate`, and read its pages through a mapping. A hole that was punched after that thread had looked got a new page.

**Fix.** That part of the agent has been removed.

**Cost.** A large `fallocate` passes the limit again, until it returns.

**Test.** `punch` in `tests/swap/test_allocated_files.py`.
