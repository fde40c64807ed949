# Bug 1231: a shutdown gave up the pages of a container that still ran

Status: fixed. Found by: an independent check of the fix of [bug 1080](bug-1080-shutdown-tries-swap-off-once.md), which caused it.

**How it shows.** The donors are silent for 45 s during a reboot. A container of runc's then gets `SIGBUS` while it saves its work.

**Cause.** The last `swap off` used force, on the guess that no program is left once the services have stopped. runc's scopes have `DefaultDependencies=no`, and live until the very end.

**Fix.** That change was undone. No shutdown uses force.

**Cost.** What is left of bug 1080.

**Test.** `test_no_page_is_taken_from_a_job_that_still_runs` in `tests/package/test_late_shutdown.py`.
