# Bug 1242: a runaway whose limits are on two levels gets its whole container killed

Status: fixed. Found by: an independent check of the fixes to the adviser. It is what is left of [bug 1100](bug-1100-inner-runaway-killed-the-whole.md).

**How it showed.** Inside a container, a slice has a `memory.swap.max` of 0 and a service in it has a `memory.max` of 8 MiB, or the other way round. Unpaged, the service is killed at 8 MiB.
Paged, it grows until the container is killed at its total. That breaks B7.

**Cause.** The ban is lifted, since its own cgroup has no `memory.max`. The adviser then adds up the two limits of that one cgroup, though the kernel applies each to the whole subtree.

**Fix.** Each of the two limits is the lowest of the cgroup's own and those above it in the container.

**Test.** `swap/test_right_victims`.
