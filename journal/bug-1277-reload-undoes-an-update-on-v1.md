# Bug 1277: on cgroup v1, a reload after a stop undoes a runtime's update of the limit

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** A container of `runc --systemd-cgroup` is paged, and Spillway is stopped. `runc update --memory 200M` raises its limit. The next reload of systemd
puts its old total back, and it is killed there.

**Cause.** On cgroup v1 runc sets `MemoryLimit=`. The stop set `MemoryMax=`, which outranks that.

**Fix.** `MemoryLimit=` is raised instead, where the unit has that and no `MemoryMax=`.

**Cost.** None.

**Test.** `tests/package/test_update_on_v1.py`.
