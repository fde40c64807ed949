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

**Under `attach` and the hook,** [the fix of bug 27](bug-27-pipes-missed-writes.md) gave every eviction a reference check, whose moves back still
waited without end. They could not be abandoned: a page that the helper moved back late would be both in the process and on the map
as out. Now such pages are pinned, which makes the kernel refuse a late move. They count as arriving, so faults on them wait. The evicting thread
lets go of the helper and the layout, has a new thread take its place, and puts the very pages back when the helper runs again. By
reading, a page that the program remaps during that wait can come back as a copy, whose later writes a pipe would miss.

**What remains.** On [a host with NFS or the like](../docs/limits.md#hosts-with-nfs-ceph-or-fuse), and under `run` after a `vmsplice`, a debugger that stops the
helper inside a reference check still holds up all eviction until it lets go. The same remedy was considered and not tried there: it covers only the
moves back, and the kernel may write to a waiting page, so a child that is forked meanwhile would get an old copy.

A second look found no remedy that is better than the bug, and built none:

| | |
|---|---|
| Give up the check at any step, and put all of the batch back later | Faults on up to 512 pages, hot ones too, would wait. A thread that faults inside a call cannot stop, so the debugger would wait for it, with the helper stopped. |
| Trace the helper during each check, so that no debugger can | Checks take most of the time of eviction, so `gdb -p` would mostly be refused, from outside too. A debugger that is attached already would not be kept out. |
| Check without the helper | The kernel takes `MADV_FREE` and `UFFDIO_MOVE` only from inside the process. |

Both cases of the test below once hung in a full run, each with an evicting thread waiting for the helper. By all signs another test's FUSE
mount had turned reference checks on, so the test now hides such mounts from its pager.

A tester later saw it with neither: a debugger that waits for a page, while it holds the helper of the only process that has any to spare. That has no test of its own.

**Cost.** A thread and its buffer of 2 MiB for each process that is waited for.

**Tests.** `test_a_debugger_that_stops_the_helper_holds_up_no_other_process`, with an idle process and a busy one. Both hung
with the old code. `test_the_check_does_not_wait_for_a_debugger` has a scene that stops the helper exactly at a move back, under `attach`;
it hung before. With six stops a run, four runs at once on four cores and a busy disk, it twice took over 40 s; the cause was not established.
`test_nor_does_a_debugger_that_comes_during_a_reference_check` shows what remains, and is expected to fail.
