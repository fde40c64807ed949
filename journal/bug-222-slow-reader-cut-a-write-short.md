# Bug 222: a write to a pipe came back short if its reader waited 50 ms for a page

Status: fixed. Found by: an independent tester, attacking the fix of bug 77.

**Cause.** A writer that sleeps for 50 ms beside a pipe with room is taken to be waiting for another file. But one look at the pipe could wait that long for its lock, and counted for the whole time.

**Fix.** It takes a hundred such looks as well. After 2 s without them the pager gives up, and completes the call as usual.

**Cost.** None besides that wait.

**Tests.** The hazard `a_write_is_whole_though_its_reader_waits_for_a_page_at_a_stop`. It needs a race: it failed in 1 run of 4 without the fix, and passed 8 of 8 with it. The tester's case had 4 short writes in one run
without the fix, and none in two with it.
