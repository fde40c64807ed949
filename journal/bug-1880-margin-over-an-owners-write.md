# Bug 1880: the margin can overwrite a `memory.high` that its owner writes in the same instant

Status: open. Found by: reading. It has not been seen, and has no test.

**Cause.** The agent reads `memory.high`, finds it unset, and writes its margin. A cgroup has no compare-and-swap, so an owner's write between the two is lost, and the container may keep 15/16 of its limit resident.

**To try.** Reading the file again just before the write would narrow the gap, but not close it.
