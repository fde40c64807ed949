# Bug 2108: after a disk has refused writes for a moment, some slabs can never be saved

Status: fixed. Found by: an independent tester of the core.

**How it showed.** A donor restarted, or lent a slab under `unsaved_limit`, while its disk refused writes. On the mended disk, page-outs or a reclaim then waited for good.

**Cause.** A file that had been opened for reading was opened again only for a lease or a release. A place that could not be prepared kept that failure for ever.
Likewise, a kept slab that found no room on the disk at a start was never given any.

**Fix.** Each write opens the file again if it must, each request prepares its place if that is still to do, and each second a slab with no place asks for one.

**Cost.** None.

**Tests.** `test_slabs_can_be_saved_though_the_disk_refused_writes_as_the_donor`, and `RestartedDonor.SavesOnceItsDiskHasRoomAgain`.
