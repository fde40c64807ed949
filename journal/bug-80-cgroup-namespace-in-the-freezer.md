# Bug 80: a new cgroup namespace was rooted in the pager's frozen cgroup

Status: fixed. Found by: an independent tester.

**Cause.** The parent was moved into a frozen cgroup in the middle of `clone(CLONE_NEWCGROUP)`, which then took that for the namespace's root.

**Fix.** With [markers](bug-01-calloc-returns-old-bytes.md), no process is moved, and no cgroup is frozen.

**Cost.** None. **Test.** `fork_into_a_new_cgroup_namespace`, which fails on b583d3d.
