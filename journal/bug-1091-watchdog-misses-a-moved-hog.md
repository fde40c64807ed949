# Bug 1091: the watchdog kills bystanders for a hog that was moved to another cgroup

Status: fixed. Found by: an independent check of the fix of [bug 823](bug-823-watchdog-misses-a-hog.md).

**How it shows.** A running program is moved to a cgroup of its own, and later takes all of the host. Containers of a tenth of its size are killed, until the kernel kills it.

**Cause.** `OomVictims::hold_open` keeps the usage file of the cgroup in which it first saw a process, and that small figure caps what the process is taken to hold.

**Fix.** A process is opened anew when its cgroup has changed.

**Test.** `swap/test_moved_hog`.
