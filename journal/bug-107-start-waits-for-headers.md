# Bug 107: an agent's start waited for one disk read for each slab

Status: fixed. Found by: an independent tester. It came with the fix of [bug 23](bug-23-restart-discards-slabs.md).

**How it showed.** With 600 slabs on a disk that does 100 reads a second, the control socket appeared after 6 s, and a container that started
meanwhile failed.

**Cause.** The main thread read every header before anything listened.

**Fix.** The disk's workers read them, and the start waits for 250 ms at most. Until they have finished, the donor hangs up on borrowers, who
call again, and counts the unread files as parked, so that no drain ends early.

**Cost.** None measured. The folders are still listed, and the borrowers' records read, before the socket opens.

**Tests.** `test_an_agent_serves_its_host_while_it_reads_its_slabs`.
