# Bug 1161: a waiting container was frozen again in its handler of `SIGTERM`

Status: fixed on cgroup v2. Found by: a reading of the fix of [bug 838](bug-838-waiting-container-grows.md), which caused it there.

**How it showed.** Swap is full. A job that is frozen for that is sent `SIGTERM`. Its handler needs six seconds and no memory, and never ends.

**Cause.** The brake thawed the container only until the signal had been taken.

**Fix.** After such a signal it runs until it has grown by another 8 MiB, which is what any waiting container may creep.

**What cannot be had.** A job that would free memory later is frozen too, if it first needs more than its limit and the free swap can hold. To let it run is to let it pass
its limit. On cgroup v1 its calls would fail: see [bug 463](bug-463-signals-wait-while-frozen.md).

**Test.** `waiting_job_can_handle_sigterm` in `tests/swap/restrained.sh`.
