# Bug 844: After a revival, reads of lost pages hung

Status: open. Found by: an independent check of the core.

**How it showed.** Both holders came back empty, and reads gave `EIO`. One was stopped, and the device revived. The same reads then waited, and `lost_bytes` was 0.

**Cause.** The state did not say which slabs were gone, so the revived volume waited to hear that again.

**Tried, and undone.** A stripe's file had a bit for each, and a revival released those slabs. That destroyed pages which could have come back: [bug 1011](bug-1011-revival-released-returned-slabs.md).
What is left to try is to fail such reads at once, but keep the slabs.

**Test.** `test_lost_pages_stay_lost_while_their_donors_are_away` is expected to fail.
