# Bug 377: two hosts with no local disk that lend to each other could hang

Status: fixed. Found by: the tests of a host's shortage.

**How it showed.** Two guests of 384 MiB ran short together, and the test never ended.

**Cause.** It was not isolated from those of bugs 375 and 376.

**Fix.** The changes that came with [the second watchdog](host-out-of-memory.md#the-second-watchdog-bugs-375-to-377).

**Test.** `test_two_hosts_that_lend_to_each_other_do_not_deadlock` in `swap/test_shortage`.
