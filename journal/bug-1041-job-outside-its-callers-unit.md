# Bug 1041: a job beside its caller's cgroup does not count towards that cgroup's limits

Status: fixed. Found by: reading the fix of [bug 970](bug-970-callers-are-paged.md), whose cost it is.

**How it shows.** Under the swap engine on cgroup v2, `run` is called from a cgroup that has other processes. Its jobs together are held to a copy of that cgroup's limits, so
callers and jobs can use twice as much. A later change of a limit reaches the copy only when another job starts. systemd does not freeze the jobs with the unit, or accept their
notifications. At a stop, only `run` gets its `SIGTERM`, and passes it to the command alone; what is left is killed when `run` is.

**Cause.** A limit that they shared would have to be on a common ancestor, and the caller's cgroup cannot be one without being paged.

**Fix.** [That change was undone](bug-970-callers-are-paged.md).

**Test.** `test_a_job_counts_towards_its_callers_unit` in `tests/package/test_daemon_reload.py`.
