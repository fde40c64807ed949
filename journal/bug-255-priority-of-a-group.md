# Bug 255: `setpriority` of a process group failed with `EPERM`

Status: partly fixed. Found by: an independent tester.

**How it shows.** A process gets its helper while it is root, and then lacks `CAP_SYS_NICE`. `setpriority(PRIO_PGRP)` sets the value of the program's threads, but fails, and `getpriority` gives the helper's.

**Cause.** The call visits every thread of the group, and the helper is another user.

**Fix.** Under `run` the call is referred to the pager, and the caller's helper steps aside for it, as for `unshare`.

**Cost.** Each such call costs its process a new helper. A thread that made it in a loop slowed a small job from 4 s to 17. By reading, a signal with a handler can end the wait for the pager with `EINTR`, as for the other referred calls.

**What is left.** The helpers of the group's other processes, a caller outside the container, and a pager that does not hear of the call.

## Why no fix is possible

`set_one_prio_perm()` wants the helper's real or effective user to be the caller's, and `cap_safe_nice()` that it has no capability which the caller lacks. A small program with a second thread gave up root and made the call:

| the second thread | |
|---|---|
| stays root | `EPERM` |
| is a user that nobody is, as a helper is | `EPERM` |
| has the program's future user for its real one, and keeps its capabilities | `EPERM` |
| is the program's future user | succeeds |

Which user that will be is not known when the helper is made. Under `run`, every helper of the group could step aside; that would stop the paging of a whole container at one process's word, and was not built.
For a caller outside, no fix is left to try while the helper is a thread; see [bug 254](bug-254-parent-death-signal.md) for the alternative.

**Tests.** In `test_foreign_helper.py`, `test_a_process_can_make_its_group_nicer` was an expected failure, and passes. `test_so_it_can_if_another_of_the_group_is_paged` is one.
