# Bug 1245: a signal that waits for a stopped process lets a waiting container grow

Status: fixed. Found by: an independent check of the fixes to the adviser.

**How it showed.** Swap is full, and a job with a limit of 32 MiB is frozen. One of its processes is stopped, and is sent `SIGTERM`. The job then grows by over 24 MiB. Without the signal it does not grow.

**Cause.** The brake thaws whenever such a signal is pending, and a stopped process never takes it. Since the fix of bug 1161 each thaw also allows another 8 MiB.

**Fix.** Only `SIGKILL` counts for a stopped process.

**Test.** `swap/test_unbraked_by_a_stopped_process`.
