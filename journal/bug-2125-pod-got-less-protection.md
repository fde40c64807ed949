# Bug 2125: a pod that demanded three copies was paged with two

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** After `protection` was raised while the swap was in use, or if the container had started while the plugin was away, such a pod got its allowance in silence.

**Cause.** The plugin read the protection from the settings file, not from the swap in force. And it checked a container only when that was created.

**Fix.** It reads the swap's own record. A container that it would have refused gets no allowance later, nor at a resize, and the plugin logs why.

**Cost.** Such a container runs unpaged. One that has an allowance already keeps it, since to take it away could kill.

**Test.** `tests/swap/test_plugin.py`, and `NriPlugin.GivesNoLateAllowanceThatItWouldHaveRefused`.
