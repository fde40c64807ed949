# Bug 1171: a killed reader of shared memory had everybody's writes fail

Status: fixed. Found by: an independent reading of the fix of [bug 1092](bug-1092-killed-job-waits-for-a-shared-page.md), which caused it.

**How it showed.** With silent donors and no local disk, a killed `cat` of a tmpfs file went on waiting for its page. In 20 s the server failed half a million of another job's writes, to no avail. Nothing was lost.

**Cause.** The thread waits for a page's lock in `shmem_swapin_folio`, which was taken for a wait for a write.

**Fix.** While pages are out of reach, a killed thread counts only if its stack shows reclaim, the sending of a request, or a wait for a write.

**Cost.** Meanwhile a killed thread that waits for the lock of a page, behind a living one that waits for that page's write, is not freed.

**Test.** `test_a_killed_reader_fails_no_writes`.
