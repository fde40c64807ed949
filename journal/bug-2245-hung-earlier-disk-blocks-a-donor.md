# Bug 2245: a donor that is moved off a hung disk serves nothing

Status: fixed. Found by: an independent tester of the fix of [bug 2003](bug-2003-another-directory-loses-parked-slabs.md), which caused it. It was never released.

**How it showed.** With another `disk_directory`, the restarted agent hung up on all borrowers for as long as the old disk hung.

**Cause.** It waited for the earlier folders as for its own.

**Fix.** It goes on without them once they have answered nothing for 5 s, and says so. Nothing else waits for them either.

**Cost.** Slabs that are parked there cannot be read until the next restart.

**Test.** `test_an_agent_that_has_left_a_hung_disk_serves_its_slabs`.
