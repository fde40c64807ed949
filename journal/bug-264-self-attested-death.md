# Bug 264: a borrower got past its host's quotas by attesting its own death

Status: fixed. Found by: an independent tester. It came with the third fix of [bug 113](bug-113-new-boot-id-is-no-proof.md).

**Cause.** Freed slabs counted against no quota, and their volume could have them back.

**Fix.** When an address leases, its own freed slabs are deleted until all that it could hold again fits `host_limit` and `host_park_limit`.

**Cost.** A double that borrows that much takes the room of its suspended original's slabs.

**Test.** `test_nor_does_attesting_its_own_death`, which fails without the fix. The tester's case held, once.
