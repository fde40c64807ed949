# Bug 255: `setpriority` of a process group failed with `EPERM`

Status: open. Found by: an independent tester.

**How it shows.** A process gets its helper while it is root, and then lacks `CAP_SYS_NICE`. `setpriority(PRIO_PGRP)` sets the value of the program's threads, but fails, and `getpriority` gives the helper's.

**Cause.** The call visits every thread of the group, and the helper is another user.

## Why no fix is possible

`set_one_prio_perm()` wants the helper's real or effective user to be the caller's. Which user the program will become is not known when the helper is made, and a helper that could follow it would have to
keep `CAP_SETUID`. No fix is left to try while it is a thread of the program; see [bug 254](bug-254-parent-death-signal.md) for the alternative.

**Test.** `group_is_made_nicer_after_root_has_been_given_up` in `test_open_bugs.py` is expected to fail.
