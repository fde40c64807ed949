# Bug 205: a container was killed though it and its pod were within their limits

Status: fixed. Found by: an independent tester. It came with the fix of [bug 177](bug-177-files-left-in-a-pod.md).

**Cause.** To make room for files that an earlier container had left, the pager lowered the limit below what its own container had in a memfd. The sibling was idle, so the pod had room for that.

**Fix.** The limit stays an eighth of its configured size above what the pager counts as unpageable: files in memory, and the kernel's own. If the pod is really full, the kernel kills, as it would without Spillway.

**Test.** `test_nor_a_container_for_which_the_pod_has_room` in `tests/pager/test_pods.py` is the tester's case, and fails without the fix.
