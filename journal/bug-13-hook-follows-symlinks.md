# Bug 13: a pod made the root hook overwrite or read a host's file

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** A pod with a total put a volume over `/sys/fs`, and a sidecar swapped a symlink in it. The hook then
overwrote a file of the host's, changed its mode, or mounted it into the pod.

**Cause.** `shown_limit.cc` went down one path by name five times, in a tree that the pod could change in between.

**Fix.** Each folder is opened once, with `RESOLVE_NO_SYMLINKS`, and must be in a cgroup file system. The file is made in a
tmpfs that has no name yet, and every mount is by descriptor.

**Cost.** None. A cgroup mount that a pod has hidden behind its own volume is left uncovered.

**Test.** `test_the_hook_follows_no_symlink_in_a_containers_volume` in `tests/pager/test_misused_pager.py`; it fails on b583d3d.
