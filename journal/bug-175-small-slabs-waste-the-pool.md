# Bug 175: one donor with a smaller `slab` made a volume fill the pool with waste, for good

Status: fixed. Found by: an independent tester.

**Cause.** Since the fix of [bug 70](bug-70-slab-size-changes.md) a stripe could pair a small slab with large ones, or with a large one on local disk, and use only that much
of each. It counted as well placed, so it never moved.

**Fix.** A stripe takes slabs of one size if it can. Otherwise it has a lower grade, and moves when there is better room; and page-outs leave up to half of
the donors with large slabs free, so that there will be; see [bug 196](bug-196-mixed-sizes-stop-repair.md). A slab on local disk is as small as its donors'.

**Cost.** In a cluster of a few hosts with mixed sizes, pages go to local disk sooner, or wait.

**Tests.** `test_a_donor_with_small_slabs_wastes_no_room_for_good` and `test_a_copy_on_local_disk_is_no_larger_than_its_donors`. Both fail on 233727e.

**Runs.** The tester's case makes its third donor lend only after 8 MiB are written, which would take all of the large one. Writes now wait at 4 MiB instead, so it fails as written. With that
donor back at 4 MiB it held, and no waste was left.
