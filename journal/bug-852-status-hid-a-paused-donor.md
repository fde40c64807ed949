# Bug 852: Asking often for the status hid a paused donor

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** With a status every 50 ms, a paused donor's pages were repaired after 22 s instead of 4.

**Cause.** Each status sent a ping. The donor's kernel acknowledged them late, so some were always on their way and some had always arrived, as on a slow link. That counts as no silence.

**Fix.** A status sends no ping while one is unanswered.

**Cost.** A status may take one more round trip.

**Test.** `test_asking_for_the_status_hides_no_paused_donor` fails without the fix.
