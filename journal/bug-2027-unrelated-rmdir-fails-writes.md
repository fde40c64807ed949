# Bug 2027: any waiting `rmdir` made the server fail page-outs

Status: fixed. Found by: an independent check against the kernel, with silent donors and a frozen file system.

**Cause.** The server fails waiting writes that hold up the removal of a cgroup. It took any thread that slept in `rmdir` for that.

**Fix.** It looks at the other side: a thread that sleeps in a write to a `memory.*` file which can no longer be opened. The kernel answers `ENODEV` once the removal has begun.

**Test.** `test_a_cgroup_that_is_being_reclaimed_from_can_be_removed` first has an `rmdir` wait on a frozen file system.
