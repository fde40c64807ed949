# Bug 223: pages given to `MADV_FREE` held another mapping's bytes, or raised `SIGBUS`

Status: fixed. Found by: an attacker of the fix of [bug 98](bug-98-killed-sharer.md).

**Cause.** `MADV_FREE` leaves a cold page's marker. The pager removed it only if no other kind of event came with that one, and the kernel did not refuse. When a `CLONE_VM` process was later
killed inside `munmap`, its pages lacked markers and these markers lacked pages, which passed for a move.

**Fix.** The map keeps the places where markers may have outlived their slots, through moves and forks, until they have been seen gone. An audit leaves those out.

**Cost.** A scan of the page table for each run of cold pages that is discarded. Not timed.

**Test.** `test_freed_pages_are_not_taken_for_those_that_a_killed_process_has_unmapped` fails without the fix.
