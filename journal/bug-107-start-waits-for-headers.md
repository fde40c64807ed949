# Bug 107: an agent's start waits for one disk read for each slab

Status: open. Found by: an independent tester. It came with the fix of [bug 23](bug-23-restart-discards-slabs.md).

With 600 slabs on a disk that does 100 reads a second, the control socket appears after 6 s, and a container that starts meanwhile
fails. No page is lost. No fix was tried, and there is no test. The control socket should open first, and the donor's port when
its workers have read the headers.
