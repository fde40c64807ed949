# Bug 16: a paged service could freeze the agent and every pager for good

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** To keep a new child from running, the pager froze whatever cgroup the arguments of `clone3` named. It read those from the
program's memory, which another thread could change.

**Fix.** The pager freezes no cgroup for a fork any more, and reads no such arguments. A child's
[markers](bug-01-calloc-returns-old-bytes.md) are looked at before it is born.

**Cost.** None. **Test.** `a_fork_freezes_no_cgroup`, which fails on b583d3d.
