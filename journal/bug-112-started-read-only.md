# Bug 112: a donor that started on a read-only disk never recovered

Status: fixed. Found by: an independent tester. It came with the fix of [bug 23](bug-23-restart-discards-slabs.md).

**Cause.** Its slab files stayed open for reading only.

**Fix.** Such a file is opened anew, under the same descriptor, before a place in it is prepared or erased.

**Cost.** None.

**Tests.** `test_a_donor_that_started_on_a_read_only_disk_lends_once_it_is_mended`.
