# Bug 159: a process in a deeply nested cgroup was neither paged nor held to its total

Status: fixed. Found by: an independent tester.

**How it showed.** A process moved to a cgroup whose path was longer than `PATH_MAX`. The pager no longer listed it, and `run` could not remove its cgroup.

**Cause.** Cgroups were walked by their paths, and a file that could not be read counted as empty.

**Fix.** `cgroup_walk.h` goes by descriptors, without recursion. A listing that meets a shortage of descriptors or memory is made again.

**Cost.** None. On cgroup v1, by reading, the watchdog of a paused pager still cannot find such a process's freezer, since `/proc/PID/cgroup` fails for it.

**Test.** `test_a_cgroup_nested_deeper_than_a_path_can_name_is_paged_and_held_to_the_total` in `tests/pager/test_total.py`; it fails on 233727e.
