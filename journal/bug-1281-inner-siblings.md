# Bug 1281: two inner cgroups that share a limit get their whole container killed

Status: fixed. Found by: an independent check of the fixes to the adviser. It is what is left of [bug 1242](bug-1242-inner-limits-on-two-levels.md).

**How it shows.** Inside a container with a total of 128 MiB, a slice has a `memory.max` of 96. Each of its two services has a `memory.swap.max` of 0, and takes 72 MiB.
Unpaged, the kernel kills one service. Paged, the whole container is killed at its total, with a bystander outside the slice. That breaks B7.

**Cause.** `total_of_inner` holds each service to the slice's limit by itself. The slice has no limit on swap of its own, so nothing holds their sum.

**Fix.** The adviser also adds up what a cgroup's children hold beyond their own limits on swap, and holds that to its `memory.max`. The kernel could have swapped none of it, so it would have killed too.
Only children count, not those further down, and only those whose setting is lifted.

**Test.** `swap/test_inner_siblings`.
