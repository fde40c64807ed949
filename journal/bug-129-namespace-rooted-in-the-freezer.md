# Bug 129: a cgroup namespace that is made while the pager is paused can get the wrong root

Status: open. Found by: an independent tester, attacking the fix of bug 49.

**How it shows.** On cgroup v1, a paged process clones with `CLONE_NEWCGROUP` while its pager is stopped. The child reads `freezer:/..` in
`/proc/self/cgroup` for life. No memory is wrong.

**Cause.** The clone waits for the pager. Meanwhile the watchdog, by the fix of bug 49, moves the container into a freezer cgroup of its own,
which the kernel then takes for the namespace's root. That fix stays, since calls that fail are worse.

**Not tried.** The watchdog could leave a process that is inside `clone` where it is.

**Test.** `test_a_cgroup_namespace_has_its_usual_root_though_the_pager_was_paused` in `tests/pager/test_open_bugs.py`, expected to fail. It is a race, which that test has
not yet met in ten runs; the tester's own program met it in some.
