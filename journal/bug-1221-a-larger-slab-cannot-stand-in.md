# Bug 1221: an empty donor with larger slabs cannot stand in for a holder

Status: fixed. Found by: an independent check of the fix of [bug 1202](bug-1202-one-empty-donor-is-not-used.md).

**How it shows.** A volume's holders are full, it has no local disk, and the one empty donor has a larger `slab`, as while that setting is being changed.
After a holder has reclaimed or died, the volume stays degraded and its writes wait. No page is lost.

**Cause.** `VacancySearch::match` takes only a slab of exactly the old member's size, though a new stripe may mix sizes.

**Fix.** It takes the smallest that holds the stripe's rows.

**Cost.** The rest of a larger slab is wasted until that stripe is freed. One that is too small for the rows still cannot stand in.

**Test.** `device/test_empty_donor_with_larger_slabs`, whose case of a larger slab fails without the fix.
