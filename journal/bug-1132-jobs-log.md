# Bug 1132: a job's output is missing from its unit's log

Status: fixed. Found by: an independent check of the fix of [bug 970](bug-970-callers-are-paged.md), which caused it.

**How it shows.** Under the swap engine on cgroup v2, a service's script calls `run`. `journalctl --unit` shows nothing that the job prints or sends to syslog. The lines
are in the journal, but under no unit.

**Cause.** That of [bug 1041](bug-1041-job-outside-its-callers-unit.md): journald takes the unit from the writer's cgroup, and the job's is beside the unit's.

**Fix.** [That change was undone](bug-970-callers-are-paged.md).

**Test.** `tests/package/test_jobs_log.py`.
