# Bug 1215: After a stop, a reload of systemd kills a pod that was paged

Status: fixed. Found by: an independent check of the fixes of bugs 986 and 1082.

**How it shows.** A pod is a slice with `MemoryMax=24M`, as under the kubelet's systemd cgroup driver. Its container holds 32 MiB of a total of 64. Spillway is stopped, and the next
`systemctl daemon-reload` has the kernel kill the container at the pod's limit. Removing the DaemonSet does both.

**Cause.** `fit_pod_limit` raises only the cgroup's file, and `tell_systemd_of_raised_limits` tells systemd of the container's scope alone.

**Fix.** systemd is told of a raised pod too. That gets its own limit back once it is empty, or fits and has no container that was let go of.

**Cost.** One more call of `systemctl` for each pod.

**Test.** `tests/package/test_pods_slice.py`.
