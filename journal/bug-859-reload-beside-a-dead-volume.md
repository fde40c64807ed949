# Bug 859: Every `reload` failed while a killed device's state folder existed

Status: fixed. Found by: an independent check of the promises.

**How it showed.** Each pass of a rotation exited with 1 after 5 s, and asked whether the device was paused.

**Cause.** `reload` waited for every listed borrower to confirm, even one with no process.

**Fix.** The status says which volumes await a revival, and `reload` passes over those. They get the new secrets when they enrol.

**Cost.** One that is revived after a rotation, while no agent runs, waits for the agent.

**Test.** `test_the_secret_is_rotated_beside_a_dead_volume` fails without the fix.
