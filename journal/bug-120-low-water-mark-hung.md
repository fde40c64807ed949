# Bug 120: a read with SO_RCVLOWAT hung after a stop

Status: fixed. Found by: an independent tester. It came with the fix of [bug 59](bug-59-valid-calls-failed.md).

**Cause.** A stop made the read take the 10 bytes that had come, of a mark of 100. TCP wakes a reader only when the whole mark is
queued, so the other 90 never woke the rest of the call.

**Fix.** On such a socket the rest never sleeps in the read. It polls for at most 20 ms, takes what there is, and repeats.

**Cost.** Until that call ends, two calls under ptrace every 20 ms, and up to 20 ms of delay. If the program's seccomp filter forbids `poll`,
the count is short.

**Tests.** The hazard `a_low_water_mark_is_reached_in_two_parts_despite_stops`. The tester's case held once.
