# Bug 91: A process that was looked at while the pager attached could never be identified

Status: fixed. Found by: the test of many workers for [bug 40](bug-40-shared-memory-containers-killed.md).

**How it showed.** With 48 workers on crowded cores, 6 containers of 15 were killed. The log said that one worker "maps it too,
and is outside the container or cannot be attached to", though it had its helper.

**The cause.** Each address space is known by a name in a page of its own. Another thread of the pager read that page, to
identify the process, after it was mapped and before it was registered. That put zeros there, and the name was then taken to
be in place already. A debugger could do the same.

**The fix.** Once the page is registered, the pager looks whether anything is in it, and discards that.

**The cost.** One more look at the page table for each process.

**Tests.** The hazard `cold_shared_pages_leave_though_the_process_was_read_while_the_pager_attached` had its container killed in 3 runs
of 3 on the old code, though not in one more on crowded cores. It passes, as did 9 of 9 runs of the workers.
