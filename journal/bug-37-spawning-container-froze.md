# Bug 37: A container that spawned commands froze

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** Twelve processes started short commands by `vfork` while another filled memory. The container stood
still for good, far below its limit.

**The cause.** The throttle stopped the children. A parent that waits in `vfork` cannot be stopped, so each attempt to
attach to one timed out, and was repeated. The throttle was lifted only when no attempt at all was under way, and with
several such parents there always was one.

**The fix.** The throttle leaves a child that shares its parent's memory to run, until it has taken 128 page faults: more
than starting a program needs. And it waits only for the attempts that began up to the scan that it asked for, so a
process that cannot be stopped, for whatever reason, costs a second at the most.

**The cost.** Such a child can take 128 pages, which may be huge ones, before it is stopped.

**Tests.** The hazards `memory_fills_beside_processes_that_spawn` and `cold_shared_pages_leave_beside_processes_that_spawn`
hung on the old code, and take under a second. The review's case held in 10 runs of 10, of five tries each.
