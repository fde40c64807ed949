# Bug 325: on cgroup v2, a process that kept forking stayed immune to the OOM killer

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: an independent tester, in a test of the fixes of bugs 33 and 256.

**How it showed.** An unprivileged process forked, and its parent exited, for as long as its `oom_score_adj` read -1000. In 2 of 6 runs a descendant still had that score four seconds after the last throttle.

**The cause.** The scores were put back until a list of the cgroup showed nothing new. A fork that is under way has copied the score, but is in no list yet. The next throttle then took the child's -1000 for its usual score.

**The fix.** The pager keeps the usual scores, and gives them to every new process until a second has passed in which none turned up with a lower one. A throttle in that time starts from the same scores.

**The cost.** The cgroup's processes are listed every few milliseconds for that second. A process that enters the container with a lower score, or is given one, loses it in that second too.

**What is left.** A fork that is made to last longer than the second. Looking for good would undo every lower score that a privileged parent gives, such as systemd's `OOMScoreAdjust`.
The watchdog, which shields a container whose pager is stopped, still looks only once. Left to try: keeping the shield's record for good, and correcting only the children of those that were inside a fork when it was lowered.

**Since [the pager's removal](removing-the-pager.md)** only the adviser's guard raises that shield, while a limit is written to a container that is waiting for swap.

**Tests.** Two unit tests of `OomShield`, for a child that turns up just after the scores were put back, and just before the next throttle. They use a call that the fix adds, so they were not run without it.
`swap/test_container_units.py` is the expected failure. It stands in for the slow fork with a list of processes; a scene with a real one was begun, and not got to work.
On Linux 6.12 the tester's program left no process immune in the runs that ended afterwards, 2 of them, which is too few to prove much.
