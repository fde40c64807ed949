# Bug 255: `setpriority` of a process group failed with `EPERM`

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: open. Found by: an independent tester.

**How it shows.** A process gets its helper while it is root, and then lacks `CAP_SYS_NICE`. `setpriority(PRIO_PGRP)` sets the value of the program's threads, but fails, and `getpriority` gives the helper's.

**Cause.** The call visits every thread of the group, and the helper is another user.

**Tried, and undone.** Under `run` the call was referred to the pager, and the caller's helper stepped aside for it, as for `unshare`. That mended the call for a group of one paged process. But it caused [bug 335](bug-335-setpriority-cost-a-helper.md), which was worse.

## Why no fix is possible

`set_one_prio_perm()` wants the helper's real or effective user to be the caller's, and `cap_safe_nice()` that it has no capability which the caller lacks. A small program with a second thread gave up root and made the call:

| the second thread | |
|---|---|
| stays root | `EPERM` |
| is a user that nobody is, as a helper is | `EPERM` |
| has the program's future user for its real one, and keeps its capabilities | `EPERM` |
| is the program's future user | succeeds |

Which user that will be is not known when the helper is made, and one that has gone cannot always be made again. No fix is left to try while the helper is a thread; see [bug 254](bug-254-parent-death-signal.md) for the alternative.

**Test.** `test_a_process_can_make_its_group_nicer` in `test_foreign_helper.py` is expected to fail.
