# Bug 844: After a revival, reads of lost pages hung

Status: fixed. Found by: an independent check of the core.

**How it showed.** Both holders came back empty, and reads gave `EIO`. One was stopped, and the device revived. The same reads then waited, and `lost_bytes` was 0.

**Cause.** The state did not say which slabs were gone, so the revived volume waited to hear that again.

**Fix.** A stripe's file has a bit for each. Such a slab counts as lost only while its donor refuses or is silent, and that donor's welcome overrules the bit.
Until then, no other member of the stripe is released as useless.

**Tried, and undone.** A revival released those slabs. That destroyed pages which could have come back: [bug 1011](bug-1011-revival-released-returned-slabs.md).

**Cost.** With a silent donor, the first reads wait for `repair_after` before they fail. ac820ce ignores the bits, so the state's version stays 1.

**Test.** `test_lost_pages_stay_lost_while_their_donors_are_away` and `test_slabs_that_count_as_lost_are_taken_back_if_they_turn_up` fail without the fix.
