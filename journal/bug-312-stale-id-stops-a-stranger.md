# Bug 312: a container could have its pager stop a process outside it

Status: fixed. Found by: an independent tester.

**How it showed.** A paged process left its memory to a `CLONE_VM` child, spoiled its name page, and exited. Whenever the child gave advice on shared memory, the pager stopped whichever process had since got the dead one's id. A donor's agent stood still for 25 s. It took no privilege.

**Cause.** An address space kept its process's id as a bare number, and could find no other process by a spoiled name.

**Fix.** It keeps the inode number of the process's pidfd too, which no later process gets. Whatever stops, kills or looks into the process by that id compares the two first, unless it has just seen the name or the helper there.
The id could still change hands in the microseconds between that check and the stop, as it can after any listing of a cgroup.

**Cost.** Three system calls for each stop, and each search for a process; not measured. No descriptor is kept.

**Test.** `test_whoever_gets_a_dead_processs_id_is_not_stopped` gives the id to a thread of a canary. It fails without the fix.
