# Bug 442: a total that was lowered to the resident size was ignored

Status: fixed while an agent runs. Found by: [a check of the swap engine](swap-engine-checked.md#bugs). It is [bug 60](bug-60-total-lowered-to-the-resident-size.md) under that engine.

**How it showed.** On cgroup v1, a container with a resident size of 64 MiB was given a limit of 64, and grew to 200.

**Cause.** The write changes nothing in the file, since the adviser has put the same number there.

**Fix.** fanotify tells of the write. A wrong guess would kill, so it counts only if the limit has been steady for 100 ms, and no `swap off` has run meanwhile.

**Test.** `total_can_be_lowered_to_the_resident_size` in `tests/swap/held_limits.sh`.
