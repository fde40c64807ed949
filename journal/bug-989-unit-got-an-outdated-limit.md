# Bug 989: A unit whose file had been edited got its old limit back

Status: fixed. Found by: an independent check of the fix of bug 964, which caused it. It was never released.

**How it showed.** With Spillway and a job both stopped, the job's `MemoryMax=` went from 32M to 512M. Its next run had 32.

**Cause.** systemd was given the value that `swap off` had noted.

**Fix.** The value is read from the unit's files at that moment. A `daemon-reload` would do too, but it lowers the limit of every paged unit.

Its test also showed that a unit whose cgroup was gone got its limit back only when it next ran.

**Test.** `tests/package/test_raised_limit.py`.
