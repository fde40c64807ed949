# Bug 1033: a kill as the epoch rose left the witnesses behind

Status: fixed. Found by: reading the code, after a test of old state had failed once.

**How it showed.** Only in a unit test. After a kill in those microseconds, a stripe's file that was put back from a copy was accepted.

**Cause.** The epoch rose in the file first, and files that are ahead of their witnesses are not checked.

**Fix.** It rises in the witnesses first.

**Test.** `LastingState.AKillJustAfterANewEpochExcusesNoOldFile` fails without the fix.

**The test that had failed** cannot have met this: its device lived for less than one epoch. It put `stripe-0` back, but had three donors, as after a late write has gone to a second stripe.
With a paused donor, `stripe-0` is indeed unchanged, and the revived volume reads right. The test now puts back a stripe that has changed.
