# Bug 168: a local user could lock a stopped agent's `pid_file`, and keep it from starting

Status: fixed. Found by: an outside review of b583d3d, among the limits that the documents admitted.

**Cause.** Anybody who can read a file can take a lock for reading on it.

**Fix.** No agent takes such a lock, so a file that has one is replaced. A new one can be read only once it is locked.

**Cost.** None known. A user can still take a stopped agent's port, as that of any service, unless it is below 1024.

**Test.** `test_a_lock_on_the_pid_file_keeps_no_agent_from_starting`. It fails on 233727e.
