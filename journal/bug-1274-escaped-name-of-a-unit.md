# Bug 1274: systemd is not told of a unit whose cgroup has another name

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** `memory.service` is paged, Spillway is stopped, and the next reload of systemd kills it. The log says that `set-property` failed for `_memory.service`.

**Cause.** systemd puts `_` before the cgroup of a unit that is named after a controller, such as `io.service`, or begins with `_` or `cgroup.`.
`raise_unit` takes the cgroup's name for the unit's. So does the drop-in of [bug 965](bug-965-daemon-reload-kills.md).

**Fix.** Both drop a leading underscore.

**Cost.** None.

**Test.** `tests/package/test_escaped_unit.py`.
