# Bug 44: `gdb -p` inside a container deadlocked all of it

Status: partly fixed. Found by: an outside review of b583d3d.

**Cause.** A debugger stops every thread, the helper among them, and then needs memory. Each evicting thread waited for
that helper without end, holding that process's locks.

**Fix.** An eviction waits for a helper for 10 ms if it is under a debugger, and for a second otherwise, as when it is in a
frozen cgroup. It then unregisters the staging area, so that the kernel refuses any move that the helper tries later, and
records what has moved so far. The process is passed over until its helper has answered. Its memory stays resident meanwhile.
If nothing else can be evicted, the container gets its reserve, which the debugger may need, and which the debugged process may not fill
when it runs again. It is not killed as hopeless: the first
version of this fix did that, and `test_a_container_that_waits_for_a_stopped_helper_is_not_killed_as_hopeless` now guards against it.

**What remains.** Where pages get [a reference check](../docs/limits.md#hosts-with-nfs-ceph-or-fuse), as under `attach` and the hook, that cannot be
abandoned: a page that the helper moved back late would be both in the process and on the map as out. If a debugger stops
the helper inside such a check, eviction still waits until the debugger lets go.

Both cases of the test below once hung in a full run, each with an evicting thread waiting for the helper. By all signs another test's FUSE
mount had turned reference checks on, so the test now hides such mounts from its pager.

**Cost.** None known.

**Tests.** `test_a_debugger_that_stops_the_helper_holds_up_no_other_process`, with an idle process and a busy one. Both hung
with the old code. `test_nor_does_a_debugger_that_comes_during_a_reference_check` shows what remains, and is expected to fail.
