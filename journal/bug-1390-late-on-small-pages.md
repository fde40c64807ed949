# Bug 1390: without huge pages a large reclaim was late, and reported success

Status: fixed. Found by: an independent stress test of the donor.

**How it showed.** A donor that was denied huge pages lent 38 GiB to 500 callers, which released it all at once. The system had the memory after 2.5 s, and 3.4 s on another machine.
`spillway reclaim` exited with 0, and `late_reclaims` stayed 0.

**Cause.** The agent locks all its memory, and the kernel unlocks each small page, under one lock, before it frees it. And only slabs that were still lent at the deadline counted as late.

**Fix.** Such a donor lends locked System V segments, which need no unlocking, and frees them on eight threads. [The figures and the other options](freeing-slabs.md).
A reclaim is also late if the system has the memory only after 2 s.

**Test.** `operations/test_small_pages.py`. Both of its tests fail without the fix.
