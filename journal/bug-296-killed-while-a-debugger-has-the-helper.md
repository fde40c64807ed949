# Bug 296: on cgroup v2, a program was killed at its limit while a debugger had its helper

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**How it showed.** On 6.12, a tracer stopped the helper of a growing program for 0.8 or 2.5 s, and the kernel's OOM killer ended the program, in 5 runs of 26. On 7fd321d it did in 2 of 25.

**Cause.** When nothing else can be evicted, the debugger is lent the reserve ([bug 44](bug-44-debugger-deadlock.md)). That was the same state as when memory has proved unpageable, in which the throttle lets
every process go and no longer keeps the OOM killer off. On cgroup v1 the kernel then has the program wait. On v2 it kills.

**Fix.** A reserve that is lent is a state of its own. On v2 the OOM killer stays off for as long as it lasts, and the processes are stopped once the room is used up.

A run then hung, as one had before: the debugger's own system call needed a page for which there was no room, so it could not be stopped and made to let the helper go. While the reserve is lent,
a process that is being stopped now gets such pages regardless, unless it is the debugged one, and on v2 the limit can be raised for that by the usual 8 MiB. By reading, a debugger's call
that finds those used up too still hangs until it is killed. That could not be shown: a debugger that populated twice the limit in one call ended well (`test_nor_does_a_large_call_of_that_debugger_hang`, in `make test-long`).

**Cost.** On v2 the container's `oom_score_adj` is -1000 while the reserve is lent, and a full container waits for a debugger outside it for as long as that likes, as on v1. Without `CAP_SYS_RESOURCE` the
OOM killer cannot be kept off, so a call that has begun can still get a process killed, as in [bug 49](bug-49-paused-pager-fails-calls.md).

**What is left.** That kill was seen in 3 runs of 3. `test_nothing_is_killed_then_though_the_pager_lacks_cap_sys_resource`, also in `make test-long`, is expected to fail. Only a score of -1000 keeps the OOM killer of cgroup v2 off,
and the kernel lets nobody lower one without that capability, so no fix is left to try.

**Test.** `test_a_debugger_that_has_the_helper_gets_nothing_killed_at_the_limit` in `tests/pager/test_cgroup_v2.py`. Its scene was killed in 2 runs of 3 before, and in none of 8 after.

**Runs,** all under emulation. The tester's case, with a stop of 2.5 s, lived in 14 of 14. The scene of `test_a_debugger_gets_room_though_its_process_has_taken_it_all` was killed once and hung once in two runs before,
and passed 14 of 14 after.

Those runs had a first version, which let the processes go only at twice the room at which it stopped them. That hung two of the debugger's scenes: with the room in between, the stopped debugger was never made to let go.
With one threshold, those two passed once each, in about 32 s. The test's scene, the scene above and the tester's case passed twice each; one run of the second took 44 s, which was not explained, and the guest's time ran out in a third of the last.
