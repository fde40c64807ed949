# Bug 376: under a flood of unread sockets, every program could be killed

Status: fixed. Found by: the tests of a host's shortage.

**How it showed.** One program after another was killed, until the kernel panicked.

**Cause.** Every kill fed the flood, and pages that were being written stayed whoever died.

**Fix.** Page-outs that stand still are failed, and [the second watchdog](host-out-of-memory.md#the-second-watchdog-bugs-375-to-377) kills a flood's owner without waiting.

**Test.** `test_a_flood_that_takes_all_memory_ends_in_a_kill` in `swap/test_shortage`.
