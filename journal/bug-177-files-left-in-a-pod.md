# Bug 177: files that an earlier container left in memory got a pod killed before it paged

Status: fixed. Found by: an outside review of b583d3d, among what the documents admitted.

**How it showed.** Files in a memory-backed `emptyDir` outlive the container that wrote them. The pod then reached its limit while the next container was far from its own.

**Cause.** The pager looked only at its container's cgroup.

**Fix.** `PodRoom` finds the shared memory that the pod has and none of its containers does. The container's limit is lowered by its share, and rises again when the files go.

**Cost.** A pager in a pod reads the counters of the pod's cgroups once a second. It sees files that a sibling leaves up to 2 s late, and keeps at least an eighth of the limit [above what cannot be paged](bug-205-pod-room-killed-a-container.md).

**Test.** `test_files_that_an_earlier_container_left_in_memory_do_not_get_the_pod_killed` in `tests/pager/test_pods.py`, on cgroup v1 under runc; it fails on 233727e. It was not run under a kubelet.
