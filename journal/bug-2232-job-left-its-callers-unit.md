# Bug 2232: under a trial, a job left its caller's unit

Status: fixed. Found by: an independent check of the fix of [bug 991](bug-991-modelled-swap-paged-bystanders.md), which caused it.

**How it showed.** A job that a service started passed that service's `TasksMax=`, `DevicePolicy=` and `MemorySwapMax=0`, and was not frozen with it.

**Cause.** The trial had closed `system.slice` to swap, so `run` made its cgroup at the top, and looked only for a memory limit before it did.

**Fix.** A job never leaves a service. It leaves a login session, as on a packaged host, and is refused elsewhere. So that a trial still works from a service, the slice in which `cluster up` was run stays open.

**Cost.** Bug 991 remains for the other programs of that slice.

**Test.** `test_a_trial_pages_no_bystander` in `tests/package/test_service.py`.
