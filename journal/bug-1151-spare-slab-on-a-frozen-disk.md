# Bug 1151: a revived volume's reads wait for a frozen disk

Status: open; no fix has been tried. Found by: an independent check of the fix of [bug 801](bug-801-restored-state.md). It is older than that fix.

**How it shows.** A volume with pages on local disk is revived while that file system is frozen, and so can still be read. Reads of an eighth of those pages wait until it is thawed.

**Cause.** The volume gives a spare slab back, which changes a file. That blocks one of the disk's eight workers, and the reads behind it.

**Test.** `test_an_upgrade_reads_from_a_frozen_disk`, whose case with room for a spare slab is expected to fail.
