# Bug 2200: a cgroup that could not be removed replaced the job's exit status

Status: fixed. Found by: a review of the code.

**Cause.** `run` returned the error of the removal, as if the job had not run. A process that takes over 5 s to leave the cgroup is enough.

**Fix.** `run` warns, and gives the job's status. The agent removes the cgroup later.

**Test.** `keeps_its_status_though_its_cgroup_stays` in `swap/jobs.sh`, where a mount keeps the cgroup.
