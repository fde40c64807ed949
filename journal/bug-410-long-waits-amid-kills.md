# Bug 410: on Linux 7.3, a few pages waited over 2 s during a hundred kills of the server

Status: probably fixed. Found by: [the long test of takeovers](transports.md#a-hundred-kills-on-61-and-73).

**How it showed.** The longest waits were 3.11, 2.54 and 2.09 s. One lay between two kills.

**Cause.** Probably read-ahead passed `memory.high`, for which the kernel puts a program to sleep for up to 2 s. That is not confirmed.

**Fix.** [Read-ahead keeps within it](swap-read-ahead.md#what-failed). In the one run since, the longest wait was 1.30 s.

**Looked for again,** with a hundred kills on two emulated processors, whose cores other work shared for part of the run. The stack of each program that had not moved for a second was read four times a second.
None of some 640 stacks was in the throttle of `memory.high`. Waits still reached 14 s, and no byte was wrong. Half of the stacks were waiting for the other processor to flush its TLB, and most others for a page's I/O.
So what is left is bug 932, and no further fix was tried here. The first cause stays unconfirmed.

**Test.** `test_a_hundred_kills` in `swap/test_server_faults`, which must pass. Slow processors cause such waits too: [bug 932](bug-932-slow-takeover.md) has the expected failure.
