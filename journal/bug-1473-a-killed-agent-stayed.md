# Bug 1473: in a full pool, a killed agent did not end

Status: fixed. Found by: `swap/test_changed_swap_settings`, once.

**Cause.** The policy's threads were waiting to write a container's pages. The server fails writes that hold up a killed thread, but since [it stopped reading kernel stacks](owners-limits.md) only if that thread's own cgroup had some under way. The agent's had none.

**Fix.** A killed thread that sleeps in `process_madvise` counts too, unless pages are out of reach, when it may be waiting for a read.

**Test.** `test_a_killed_agent_that_was_paging_a_container_out_ends`. In its scene the process was still there after 15 s without the fix, and gone with it.

**Again.** The agent also reclaims by writing `memory.reclaim` and limits, and when it faults through `/proc/PID/mem`. So any killed thread that is reclaiming now counts, whatever its call:
the kernel's flag `PF_MEMALLOC` is in `/proc/PID/stat`. The test has a second case, which writes `memory.reclaim`.
