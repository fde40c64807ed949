# Bug 1130: if its caller may not use `bpf()`, `run` dies, or its job escapes the caller's rules

Status: fixed. Found by: an independent check of the fix of [bug 970](bug-970-callers-are-paged.md), which caused it.

**How it shows.** Under the swap engine on cgroup v2, a script calls `run` in a unit with `SystemCallFilter=@system-service @mount`. `run` dies of `SIGSYS`. With
`SystemCallErrorNumber=EPERM` too, the job runs, but free of the unit's `IPAddressDeny=`, and nothing says so.

**Cause.** `copy_limits()` always calls `bpf()`, and `programs_at()` takes any error to mean that there are no programs.

**Fix.** [That change was undone](bug-970-callers-are-paged.md).

**Test.** `tests/package/test_filtered_caller.py`.
