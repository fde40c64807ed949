# Bug 254: the signal for a parent's death came twice, or only while the parent still seemed alive

Status: open. Found by: an independent tester.

**How it shows.** A child has asked for `PR_SET_PDEATHSIG`, and its paged parent of one thread exits. In about three deaths of four the signal comes while `getppid()` is unchanged. It then comes again, unless the
parent was root: a child that takes the first for a mere thread's exit then never notices.

**Cause.** The kernel gives a dying thread's children to any other that has not begun to exit, here the helper, and signals them at each such step, with that thread's credentials. So it does in any
program of several threads. But a helper that was made by root is another user, and may signal nobody.

## Why no fix is possible

`exit_group` kills both threads at once, and `find_new_reaper()` has no way to leave one out, so the signal can come twice for as long as there is a helper. The lost second one has a fix left: the helper could keep
`CAP_KILL`, for which its filter leaves no other use. That was not done, since a program that gives up root would then share its memory with a thread that has a capability, which
`drop_privileges_while_paging` forbids.

**Test.** `child_hears_of_its_parents_death` in `test_open_bugs.py` is expected to fail.
