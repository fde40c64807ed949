# Bug 2246: a `tar --sparse` copy of a running donor's disk is believed

Status: fixed, but for such a copy that is restored in place. Found by: an independent tester of the fix of [bug 2002](bug-2002-old-disk-is-trusted.md).

**How it showed.** The agent was restarted on such a copy, reclaimed, and the other holder died. Pages were lost from 0 degraded.

**Cause.** The stamps assumed that a copier reads a header before it learns anything of the place. `tar` finds all of a file's holes first, so a slab that was filled meanwhile came out with its latest stamp, and zeros.

**Fix.** A stamp counts only in the file that it was written to, by its inode and time of birth. Of a parked slab's two places, the original is kept.

**Cost.** A restart on any copy saves all lent memory again. Such a copy that is then written over the original file, in place, would still be believed.

**Test.** `test_a_copy_with_the_latest_stamps_is_not_believed`.
