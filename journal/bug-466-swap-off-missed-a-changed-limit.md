# Bug 466: `swap off` did not raise a limit that had just changed, and the job was killed

Status: fixed. Found by: [an independent check of the limits](limits-checked.md).

**How it showed.** On cgroup v1, a job with no total was killed at 237 MiB, to which the compressed tier had lowered its limit.

**Cause.** The adviser can write a limit after `swap off` has read its record. That was taken for the owner's, and kept.

**Fix.** Any lower limit is raised.

**Test.** The scene for this bug in `tests/swap/waiting.sh`.
