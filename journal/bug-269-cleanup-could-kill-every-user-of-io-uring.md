# Bug 269: the cleanup after a dead pager could kill every process that uses io_uring

Status: fixed. Found by: an independent tester, by reading.

**Cause.** When a pager has died together with its watchdog, the processes that map its ring are killed. They were found by looking for the ring's inode number anywhere in a line of
`/proc/PID/maps`. Every user of io_uring has a mapping at the offset `10000000`, so a ring whose inode was ten million matched them all.

**Fix.** Only the inode's column counts.

**Cost.** None.

**Test.** `FdKeepAlive.TakesNoOffsetForAnId`, which fails without the fix. It shows the false match; no process was really killed.
