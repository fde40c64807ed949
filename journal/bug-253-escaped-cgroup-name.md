# Bug 253: a container was shown its resident size in place of its total

Status: fixed. Found by: an independent tester.

**How it showed.** With a total of 256 MiB and a resident size of 64, a container read 64 as its limit if its cgroup's path had a backslash or a space. systemd writes `\x2d` for a dash in the name of a slice or an instance.

**The cause.** `mountinfo` gives those characters as octal escapes, and `/proc/PID/cgroup` does not. No mount seemed to show the cgroup, so no file was covered.

**The fix.** The escapes are undone, in a mount's root and in its mount point. A root must also match whole names now: `/a` used to pass for a parent of `/ab`.

**The cost.** None.

**Tests.** `test_the_total_is_shown_whatever_the_cgroup_is_called` fails on 7fd321d, and passes.
