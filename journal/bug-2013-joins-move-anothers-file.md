# Bug 2013: a join moved another cgroup's tmpfs file into the container

Status: fixed. Found by: an independent check against the kernel.

**How it showed.** A container rewrote its private mapping of a file whose owner may not swap. 32 of the file's 48 MiB became the container's, and went to donors.

**Cause.** The policy looked at the pages, which were anonymous. The kernel looks at the mapping, and joins the file beneath it.

**Fix.** A region is joined only in a mapping with no file, and only if every page is charged to the process's own cgroup, as the new one will be.

**Cost.** A reading of `/proc/PID/maps`, up to the region, for each join.

**Test.** `swap/test_policy_rules`: `a_file_is_beneath` and `another_cgroup_is_charged`.
