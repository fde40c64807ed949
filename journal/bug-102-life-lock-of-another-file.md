# Bug 102: an agent took another file for the life lock, and freed living borrowers' slabs

Status: fixed. Found by: an independent tester. It came with the fix of [bug 84](bug-84-ended-borrower-stays.md).

**Cause.** The lock's file was known by its inode, and fresh tmpfs mounts number theirs alike.

**Fix.** The file holds a random number, which counts too. A record whose process is out of sight must be this host's. A borrower
that finds a new file takes a lock in it. The file's device counts as well, so no copy of it can pass for it.

**Cost.** A borrower that is out of sight, and dies before it has found the new file, stays listed until its files are removed.

**Tests.** `test_a_new_lock_file_with_the_old_inode_frees_nothing`.
