# Bug 2259: a copied place and its original both count toward `park_limit`

Status: fixed. Found by: an independent tester of the fix of [bug 2254](bug-2254-good-copy-is-erased.md), which caused it. It was never released.

**How it showed.** A donor was started on a copy of its disk while the original was still there, with over half of `park_limit` parked. It lent nothing.

**Cause.** One limit covered all folders.

**Fix.** Places in earlier folders do not count. **Cost.** None.

**Test.** `test_a_donor_on_a_copy_of_its_parked_slabs_has_room_to_lend`.
