# Bug 1284: the adviser kills half of a service that has `memory.oom.group`

Status: fixed. Found by: an independent check of the fixes to the adviser. It is a gap in the fix of [bug 1100](bug-1100-inner-runaway-killed-the-whole.md).

**How it shows.** An inner slice may hold 48 MiB, and may not swap. A service in it has `memory.oom.group`, as from `OOMPolicy=kill`, and one of its two processes runs away.
Unpaged, both are killed. Paged, the other lives on. So the adviser does not kill whom the kernel would.

**Cause.** `InnerOomKiller::kill` reads that setting only in the cgroup that has passed its limits. The kernel takes the highest cgroup that has it, from the victim's own up to that one.

**Fix.** The adviser reads it in each of those cgroups.

**Test.** `swap/test_inner_oom_group`.
