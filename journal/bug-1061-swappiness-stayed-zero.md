# Bug 1061: on cgroup v1, a container that ended after `swap off` was left closed to swap

Status: fixed. Found by: a check of promise W8.

**How it showed.** Its `memory.swappiness` was 60 before, and again after `swap off`. When its job ended it became 0, for good.

**Cause.** The agent then wrote all the settings in the container's record once more. Those were read while swap was on, and so had the fence's zero.

**Fix.** It came with that of bug 1083.

**Test.** `test_swap_off_gives_every_cgroup_its_settings_back[v1]` in `promises/test_swap_guests` fails without the fix.
