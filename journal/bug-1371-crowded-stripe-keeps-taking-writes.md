# Bug 1371: a busy volume never left its crowded stripes

Status: fixed. Found by: an independent stress test of the core.

**How it showed.** Three copies on three racks, plenty of room, and a client that rewrote 120 MiB/s. A rack was paused for 8 s. A minute after its return 0.2 to 24 MiB were still degraded, until the client stopped.

**Cause.** A crowded stripe stays open while it is emptied, in case there is nothing better. Whenever writes in flight had taken the last free rows of the whole stripes, the next went to it.
The fix of [bug 955](bug-955-local-stripe-stays-open.md) closes such a stripe after its pass, but did so only for moves with a deadline.

**Fix.** Every move to a better grade does so. The lower grades open again with the next search for a stripe.

**Test.** `ShortOfARack.ThatHasReturnedIsLeftThoughPagesKeepBeingRewritten` fails without it, for three copies. It needs writes in flight at all times; two versions with quick links did not show the bug.
The first report's real processes did not show it either on busy cores, in one run, so the fix was checked only in simulation.
