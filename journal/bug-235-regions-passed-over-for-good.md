# Bug 235: after its helper had stepped aside many times, a process was no longer evicted from

Status: fixed. Found by: an independent tester, attacking the fix of [bug 131](bug-131-sharers-died-of-sigbus.md).

**How it showed.** A program at its limit called `seccomp(TSYNC)` several times a second. It stalled for room, and was then killed as full of what cannot be paged.

**Cause.** Eviction is paused while a helper is dismissed. An evicting thread that had just been given a victim dropped it without saying so, and that region then counted as being
reclaimed for good. Each pause could so take a region away for each thread, until none was left. The pause of an `attach` that tries to let go, and cannot, did the same.

**Fix.** The victim is handed back.

**Cost.** None.

**Test.** `test_no_region_is_passed_over_for_good_because_the_helper_has_stepped_aside` failed in 3 runs of 3 before, and now passed eight times. The tester's program stalled in 5 of 6 runs before, and now ended in 6 of 6.
