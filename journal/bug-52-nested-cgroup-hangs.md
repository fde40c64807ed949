# Bug 52: a process in a nested cgroup hung at that cgroup's limit

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** On cgroup v1, a process that outgrew a limit inside its container slept for ever. Without a pager it is killed.

**Cause.** A new cgroup inherits `oom_kill_disable`, which the pager sets on the container's.

**Fix.** Four times a second, and when it lets go, the pager gives each new nested cgroup the setting that the container had. It
leaves alone one that has a pager of its own.

**Cost.** A program that sets `oom_kill_disable` on a cgroup within a quarter of a second of making it has that undone once.

**Test.** `test_a_process_that_outgrows_a_nested_limit_does_not_hang` in `tests/pager/test_kernel_memory.py`; it fails on b583d3d.
