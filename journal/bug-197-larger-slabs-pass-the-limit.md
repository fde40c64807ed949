# Bug 197: after `slab` was raised, a volume leased far past its `borrow_limit`

Status: fixed. Found by: an independent tester.

**Cause.** A new stripe was held against the limit as if its slabs had the volume's own size. It was left by the fix of [bug 70](bug-70-slab-size-changes.md).

**Fix.** Each counts with the size that its donor lends.

**Cost.** A volume whose limit is less than one stripe of the new slabs goes to local disk.

**Test.** `test_larger_slabs_count_in_full_towards_the_borrow_limit`. It failed without the fix.
