# Bug 175: one donor with a smaller `slab` made a volume fill the pool with waste, for good

Status: fixed. Found by: an independent tester.

**Cause.** Since the fix of [bug 70](bug-70-slab-size-changes.md) a stripe could pair a small slab with large ones, or with a large one on local disk, and use only that much
of each. It counted as well placed, so it never moved.

**Fix.** A stripe takes slabs of one size if it can. Otherwise it has a lower grade, and moves when there is better room; and it takes large slabs only from donors that are
at most half full, so that there will be. A slab on local disk is as small as its donors'.

**Cost.** In a cluster of a few hosts with mixed sizes, pages go to local disk sooner, or wait.

**Tests.** `test_a_donor_with_small_slabs_wastes_no_room_for_good` and `test_a_copy_on_local_disk_is_no_larger_than_its_donors`. Both fail on 233727e.
