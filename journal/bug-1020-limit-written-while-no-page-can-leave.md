# Bug 1020: a limit that is written while no page can leave gets the container killed

Status: open. Found by: the fix of [bug 836](bug-836-lowering-the-limit-kills.md), whose remainder it is.

**How it shows.** On cgroup v2, swap is full or stalled. The owner writes a limit under what is resident, as systemd's reload does if the container is past its limit. The kernel kills it.

**Cause.** That write reclaims, and kills if it cannot. fanotify does not tell the guard what is about to be written, so to refuse it would also refuse the owner who comes to raise the limit.

**Test.** `limit_can_be_lowered_while_swap_is_full` in `tests/swap/open_bugs.sh`, an expected failure.
