# Bug 2235: an agent that could open no file lifted its jobs' limits

Status: fixed. Found by: an independent check of the fix of [bug 2025](bug-2025-failed-open-killed-jobs.md).

**How it showed.** A job of 32 MiB kept all its 160 resident.

**Cause.** A failure to read the swap's settings passed for a swap that is off. It would also have made the agent close its descriptors of loop devices.

**Fix.** While that file exists and cannot be read, the last answer stands.

**Cost.** None.

**Test.** `tests/swap/test_agent_without_descriptors.py`.
