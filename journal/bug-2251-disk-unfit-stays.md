# Bug 2251: `disk_unfit` stays if the agent started on a read-only disk

Status: fixed. Found by: an independent tester of the fix of [bug 2103](bug-2103-released-slabs-stay-on-a-disk-that-refused.md), which caused it. It was never released.

**How it showed.** The figure was still 1 when the disk had long been mended.

**Cause.** Unused places that could not be cleared at the start were tried again only after some slab's release.

**Fix.** The start sets that timer too. **Cost.** None.

**Test.** `test_a_disk_that_refused_writes_at_the_start_counts_as_fit_once_it_is_mended`.
