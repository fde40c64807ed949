# Bug 217: on cgroup v2, a paused container was set running by its pager

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester, attacking the fix of bug 49.

**How it showed.** The pager was stopped, and the watchdog froze the container near its limit. The owner then paused it. When the pager ran again, so did the container.

**Cause.** Version 2 has one `cgroup.freeze`. The watchdog looked at it only before freezing, so the owner's later write of the same value left no trace.

**Fix.** From its own write on, the watchdog watches the file by fanotify. After any other write the freeze is no longer ours, and nobody of ours thaws it. The two share their descriptors, so the pager looks
there itself before it thaws, in case the watchdog is stopped too.

**What is left.** A write is missed if fanotify cannot be had, or within microseconds of our own freezing or thawing. An owner who reads the state first,
finds it frozen and writes nothing cannot be seen at all. Two fixes are left to try, and each gives up something that ordinary containers rely on. A cgroup of our own beneath the container's means moving the processes out of the one that
their runtime knows. Holding the threads with ptrace instead misses those that a debugger or the stopped pager has, and every process that is put in later.

**Cost.** One fanotify group while the container is frozen. Calls that the watchdog's freeze cut short are not completed if the owner takes the freeze over, as after any pause.

**Tests.** In `tests/pager/test_cgroup_v2.py`, `test_a_resumed_pager_leaves_its_owners_pause_alone` fails without the fix and passes with it.
So does `test_it_does_so_though_its_watchdog_is_stopped_too`, which was an expected failure. `test_it_does_so_though_the_owner_has_found_it_paused` is one.
