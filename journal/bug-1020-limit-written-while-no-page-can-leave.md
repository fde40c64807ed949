# Bug 1020: a limit that is written while no page can leave gets the container killed

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: the fix of [bug 836](bug-836-lowering-the-limit-kills.md), whose remainder it is.

**How it shows.** On cgroup v2, the owner writes a limit under what is resident, and swap cannot take the difference. If the agent is away or late, and the container was not yet waiting, the kernel kills it.

**Cause.** That write reclaims, and kills if it cannot, unless the adviser has raised `memory.max` again by then. The guard shields only a container that the adviser has seen wait, and only for a moment.

**A failed attempt.** To shield the container at every write. It survived the write, and was killed at its next allocation, since only the adviser raises `memory.max` again.
To leave the shield up would fail its calls instead. To refuse the write would also refuse an owner who comes to raise the limit, since fanotify does not tell the value.

**A possible fix,** not tried. The guard could set the throttle and raise the limit itself. It would need a thread that may wait for swap, and a place to keep what the owner wrote.

**Test.** `limit_can_be_lowered_in_full_swap_without_an_agent` in `tests/swap/open_bugs.sh`, an expected failure.
