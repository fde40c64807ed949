# Bug 844: After a revival, reads of lost pages hung

Status: fixed. Found by: an independent check of the core.

**How it showed.** Both holders came back empty, and reads gave `EIO`. One was stopped, and the device revived. The same reads then waited, and `lost_bytes` was 0.

**Cause.** The state did not say which slabs were gone, so the revived volume waited to hear that again.

**Fix.** A stripe's file has a bit for each, where earlier builds ignore it. There is no cost.

**Test.** `test_lost_pages_stay_lost_while_their_donors_are_away` fails without the fix.
