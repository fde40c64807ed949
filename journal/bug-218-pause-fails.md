# Bug 218: `runc pause` fails while a system call waits for a page

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: open. Found by: an independent tester.

**How it showed.** `dd bs=100M` ran under 64 MiB on cgroup v1, and its pager was stopped. `runc pause` said "unable to freeze" in 4 runs of 5, and in 3 of 4 on 233727e. With a running pager it
worked. On 6.12 with cgroup v2, the same scene was still not frozen after 11 s, in one run. Nothing is lost, and the container runs on. Silent donors should do the same; that was not tried.

**Cause.** A fault inside a system call sleeps in `handle_userfault`, where the freezer cannot take it. runc gives up after about 0.4 s.

## Why no fix is possible

A freezer takes a thread that sleeps with `TASK_FREEZABLE`, or one that reaches `get_signal()` on its way to user mode. `handle_userfault()` does not sleep so. The freezer's signal does wake it, but a fault in the kernel's own copy
is then simply made again: that is the spinning of threads with a signal pending. So the call leaves the kernel only when the page arrives, the page is poisoned, or the process is killed.

The watchdog has no pages, and nobody has while the donors are silent. Poison would turn a failed pause into a call that has failed, and may have taken its bytes from a socket. No fix is left to try.

**Tried, and not kept.** The watchdog resumed a stopped pager as soon as the container's freezer read `FREEZING`, on cgroup v1. `runc pause` then worked in 7 runs of 7, against 3 of 5 without. But with the pager held by a debugger it still failed in
3 runs of 6, and it cannot help while donors are silent, which takes no operator. It would also end a pause of the pager that somebody had made on purpose, to spare a command that fails visibly and can be repeated.

**Test.** `test_a_container_can_be_paused_while_a_call_waits_for_a_page` in `tests/pager/test_containers.py`, an expected failure.
