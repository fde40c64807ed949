# Bug 849: a pod's limit stayed raised while the agent ran

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: an independent check of containers.

**How it showed.** A pod of 64 MiB, whose containers had left files in a tmpfs, held 301. Emptied, it still had a limit of 512.

**Cause.** The limit is not lowered under what the pod holds, and that was tried only once, at the container's end.

**Fix.** The adviser keeps a list of raised pods, and tries again every two seconds. A new agent fills the list from the cgroups, which fixes bug 462 too.

**What is left.** Nothing pages what ended containers have left, so until those files go the pod is past its limit.

**A failed attempt,** by hand. Reclaim from the pod does page those files out: it then held 100 KiB. But their cgroup has gone, so the pod's next container that read them [was killed](bug-1021-file-of-a-removed-cgroup.md).

**Tests.** `pod_has_its_limit_back_once_it_is_emptied` in `tests/swap/owners_limits.sh`.
