# Bug 463: on cgroup v1, signals wait while a container is frozen

Status: open. Found by: [a check of the limits](limits-checked.md#bugs).

**Test.** `frozen_job_can_be_killed_without_an_agent` in `tests/swap/open_bugs.sh`, an expected failure.
