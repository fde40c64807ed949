# Bug 1332: under the swap engine, more reads can leave the rack than promised

Status: open. Found by: `make promises`, in one run of two.

**How it shows.** 32% of the reads left the borrower's rack, where the check of F25 allows 25%. All were right.

**Cause.** Not established. No fix was tried.

**Test.** The scenario `swap_own_rack`. It has no expected failure.
