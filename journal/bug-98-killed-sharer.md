# Bug 98: a process that shared the memory was killed inside a call, and cold pages read as zeros

Status: partly fixed. Found by: an independent tester.

**Cause.** `SIGKILL` withdraws an unread event, but the change stays, and with `CLONE_VM` the memory lives on in another process.

**After a discard** one page lacked its marker. A fork judged a whole mapping by its first marker, and so took it for wiped. That came with the fix of
[bug 1](bug-01-calloc-returns-old-bytes.md). Now a missing marker decides nothing about other pages: each is probed. A wiped mapping so costs an ioctl for each cold page.

**After a move** the markers are at the new address, and the map has the pages at the old one. That is open, and we built no fix. Nothing tells the pager that it has
happened: a thread that is already dying never even wakes it. It would have to look for unknown markers before each page of zeros that it fills in, and before
each fork and letting go, and then match their pattern against all cold pages that have lost theirs.

**Test.** `test_a_killed_process_may_take_its_event_along`. The discard failed before and passes now; the move is expected to fail.
