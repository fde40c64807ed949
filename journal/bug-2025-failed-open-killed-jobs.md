# Bug 2025: an agent that was short of descriptors killed healthy jobs

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** While the agent could open no file, it logged that a job's `run` had been killed, and killed the job.

**Cause.** `Cgroup::is_claimed` took a failed `open` for the absence of a claim. `swap off` and the removal of abandoned cgroups ask the same function.

**Fix.** Only a lock that was won, or a cgroup that has gone, shows that there is no claim. [Bug 2004](bug-2004-forced-swap-off.md) has the like mistakes in turning swap off.

**Cost.** The job of a `run` that really was killed ends only once the agent can open a file.

**Test.** `Cgroup.AClaimStandsForAProcessThatCanOpenNoFile` in `tests/unit/cgroup_test.cc`.
