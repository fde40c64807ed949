# Bug 375: on cgroup v1, a host that ran out of memory stalled, or lost every program

Status: fixed. Found by: the tests of a host's shortage.

**How it showed.** Under a flood of unread sockets, 20 MiB of writes stood still for 35 s, and nobody was killed for most of that time.

**Cause.** The server's heap grew with the writes in flight, the watchdog misjudged the shortage, and cgroup v1 does not count sockets.

**Fix.** Writes in flight are limited by what is available, and [the second watchdog](host-out-of-memory.md#the-second-watchdog-bugs-375-to-377) finds sockets in `/proc`.

**Test.** `test_a_shortage_under_a_flood_within_the_usual_limit_ends[v1]` in `swap/test_shortage`.
