# Bug 256: on cgroup v2 a child that was born during a throttle kept its immunity from the OOM killer

Status: fixed. Found by: an independent tester, in a test of the fix of bug 33.

**How it showed.** A throttle does not stop a child of `vfork`. One saw that it had been made immune, set its `oom_score_adj` to -999, and made a child of its own, which kept that for good.

**The cause.** The pager took a new process's score for its usual one, unless it was exactly -1000.

**The fix.** A process that turns up while the others are immune gets its parent's usual score afterwards, or its own if that is higher.

**The cost.** A process that a privileged parent gives a lower score just then, or that enters the container with one, loses it.

**Tests.** The unit test `OomShield.ANewcomerKeepsNoScoreBelowTheUsualOne` fails without the fix. On Linux 6.12 the tester's program left 8 processes at -999 in each of two runs before, and none in two runs after.
