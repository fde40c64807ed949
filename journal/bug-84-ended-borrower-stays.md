# Bug 84: a borrower outside the agent's PID namespace was listed as degraded for ever after it ended

Status: fixed. Found by: an independent tester. It came with the fix of [bug 5](bug-05-restarted-agent-forgets-borrowers.md).

**Cause.** The only proof of a death was by process id, which such an agent does not get.

**Fix.** A borrower says when it has closed its volume. It also holds a lock on one byte of a file beside the control socket
(`os/life_lock`), which decides where the process is out of sight. A lock that is held counts for more than a changed boot id.

**Cost.** One descriptor in each borrower. One that can reach neither that file nor be seen, and crashes, stays listed until
the host reboots or its files are removed.

**Tests.** `test_an_agent_that_cannot_see_its_borrowers_process_knows_whether_it_lives`.
It was seen to fail with the locks ignored.
