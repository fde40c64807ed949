# Bug 1181: `swap off` gives a limit to a system unit that only has a paged unit's name

Status: fixed. Found by: a lead from an independent check.

**How it shows.** A `job.service` of a user's manager is paged, and the system has a `job.service` too. After `swap off`, that one has the other's total as its `MemoryMax=`.

**Cause.** `raise_unit` passed the cgroup's last name to the system's manager, wherever the cgroup was.

**Fix.** It does so only for a cgroup that has nothing but slices above it, as the drop-ins of [bug 965](bug-965-daemon-reload-kills.md) do.

**Cost.** None. A user's manager is [still told nothing](bug-1214-stop-limits-a-namesake.md).

**Test.** `tests/package/test_namesake_unit.py`.
