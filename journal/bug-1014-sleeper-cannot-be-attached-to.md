# Bug 1014: on cgroup v1, the pager killed a healthy container whose thread slept at the limit, though there was room

Status: fixed. Found by: CI, in `test_the_hook_waits_for_an_agent_that_is_restarting`, once. 120 runs on disturbed cores did not repeat it.

**How it showed.** A process was held for 13 s, and 12 s later its container was killed as "full of what cannot be paged", with 0.7 MiB of its limit free.

**Cause.** The program had reached its limit before the pager could attach. A thread that sleeps there wakes only when a whole page of its cgroup is
freed or the limit rises, and ptrace cannot stop it. Room that comes from the processors' stocks of charges, or from the kernel's small objects, wakes
nobody. The pager raised the limit only while under 512 KiB were free, so with a little more, each waited for the other. [Bug 500](bug-500-waiter-with-room.md)
is the same mistake in the adviser. It may explain the third of the [unexplained failures](unexplained-failures.md).

**Fix.** When a thread sleeps although there is room, the limit goes up by a page for one round. **Cost:** on cgroup v1, ten more reads a second.

**Test.** `tests/pager/test_sleepers.py` makes such room on purpose. Without the fix it gave CI's very log, to the second, 4 times of 4; with it, it passed 8 of 8.
