# Bug 44: `gdb -p` inside a container deadlocked all of it

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

**Now:** no page gets a copy after 3 s, so the hang that remains can come under `attach` too. The hook has no reference check from Linux 6.13 on. See [refusing calls](refusing-calls.md). What follows is from before that.

**Cause.** A debugger stops every thread, the helper among them, and then needs memory. Each evicting thread waited for
that helper without end, holding that process's locks.

**Fix.** An eviction waits for a helper for 10 ms if it is under a debugger, and for a second otherwise, as when it is in a
frozen cgroup. It then unregisters the staging area, so that the kernel refuses any move that the helper tries later, and
records what has moved so far. The process is passed over until its helper has answered. Its memory stays resident meanwhile.
If nothing else can be evicted, the container gets its reserve, which the debugger may need, and which the debugged process may not fill
when it runs again. It is not killed as hopeless: the first
version of this fix did that, and `test_a_container_that_waits_for_a_stopped_helper_is_not_killed_as_hopeless` now guards against it.

**In a reference check,** which every eviction has on a host with NFS or the like, under `attach` and the hook, and after a `vmsplice`, the
wait could not just be abandoned: a page that the helper moved back late would be both in the process and on the map as out. So it went on without end, or the pages were taken unchecked, which was part of
[bug 27](bug-27-pipes-missed-writes.md). Now every step gives a tracer 200 ms. The pages that are left are then pinned, which makes the kernel refuse to drop or move them. They count as arriving, so faults on
them wait, wherever `mremap` takes them, and a child that is forked meanwhile gets what they hold by then. The evicting thread lets go of the helper and the layout, has a new thread take its place, and puts the very pages
back when the helper runs again.

**The debugger itself can be made to wait** in three ways:

| | |
|---|---|
| It waits for a thread to stop, whose system call needs a page. `strace -f` stood for 13 s so. | The debugged process gets one transfer from the reserve every 20 ms. |
| A call of the debugged process, such as `mlock`, has taken the reserve. This may have been the hang of `test_filled_lanes.py`, which did not come again in 72 runs. | After 3 s the debugger is made to call `PTRACE_DETACH` on the helper, as a leak checker is, and the log says so. `gdb` could not go on after that, and [is paused instead](bug-284-gdb-hangs-after-letting-the-helper-go.md). |
| It waits for a thread that needs one of the pinned pages. | Likewise. |

**What remains.** A debugger that reads a pinned page with `process_vm_readv` cannot be stopped in that call, and so cannot be made to let go. Nor can one in another PID namespace than the helper, or one that the kernel has put to sleep at the limit,
and the pager makes no process outside the container do anything. If only a pipe could hold the page, by chance, it gets a copy after 3 s. Otherwise it hangs until it is killed, with the threads that need those pages.
By reasoning, each way to end that read is worse. Poison would kill any thread that touched the page meanwhile, and the pager cannot stop threads that the debugger has. A copy would hide from them what the kernel writes to the page later.

**Cost.** A thread and its buffer of 2 MiB for each process that is waited for. Under `attach` and the hook, faults on one batch now wait while a debugger or a freezer holds the helper.

**Tests.** `test_a_debugger_that_stops_the_helper_holds_up_no_other_process`, `test_the_check_does_not_wait_for_a_debugger`, `test_nor_does_a_debugger_that_comes_during_a_reference_check` and
`test_a_debugger_gets_room_though_its_process_has_taken_it_all` each hung without its part of the fix. `test_held_helpers.py` also has a page that is written, forked, moved and needed by a call while it waits, and the
debugger that reads it, which is expected to fail. By hand, five visits of `gdb -p` to a thrashing program beside FUSE hung before, and now took 9 s; five of `strace -f` took 11 s. The trickle has no other test.

All that was on cgroup v1. Under emulation on 6.12 with cgroup v2, two of the debugger's scenes did not end in 35 s, before this change or after. The scene whose call fills the limit did not end in 35 s before it, and after it was
killed by the kernel for lack of memory: see [bug 296](bug-296-killed-while-a-debugger-has-the-helper.md).
