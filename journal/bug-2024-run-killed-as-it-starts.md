# Bug 2024: a `run` that was killed as it started left a process for good

Status: fixed. Found by: two independent checks, of real work and of the ways in.

**How it showed.** After `SIGKILL` between the fork and the command's start, the child waited for ever. It kept the caller's streams, and the claim on the cgroup, so the agent took `run` for alive.

**Cause.** The child waited on an eventfd, which does not show that its writer has died.

**Fix.** It waits on a socket, and exits when that closes.

**Cost.** None.

**Test.** `Job.ItsProcessEndsIfItsParentDiesBeforeTheCommandBegins` in `tests/unit/job_test.cc`.
