# Bug 98: a process that shared the memory was killed inside a call, and cold pages read as zeros

Status: partly fixed. Found by: an independent tester.

**Cause.** `SIGKILL` withdraws an unread event, but the change stays, and with `CLONE_VM` the memory lives on in another process.

**After a discard** one page lacked its marker. A fork judged a whole mapping by its first marker, and so took it for wiped. That came with the fix of
[bug 1](bug-01-calloc-returns-old-bytes.md). Now a missing marker decides nothing about other pages: each is probed. A wiped mapping so costs an ioctl for each cold page.

**After a move** the markers are at the new address, and the map has the pages at the old one. Nothing tells the pager: a thread that is already dying never even
wakes it. So it now looks for markers before it fills in zeros. If it finds some that the map does not know, and there are cold pages without a mapping that
fit them, it moves those there. So that this is rare otherwise, a page that turns out to be zeros loses its marker.

**What is left.** It is not noticed if the survivor first forks, maps something at the old address, or is let go of; nor after `MREMAP_DONTUNMAP`, or a move onto
other cold pages, where no marker is unknown or no page is without a mapping.

**Cost.** A read of `pagemap` for each run of zeros that is filled in. Not timed.

**Test.** `test_a_killed_process_may_take_its_event_along`. The discard and the move failed before and pass now; a fork after the move is expected to fail.
