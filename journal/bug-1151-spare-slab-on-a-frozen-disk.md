# Bug 1151: a revived volume's reads wait for a frozen disk

Status: open. Found by: an independent check of the fix of [bug 801](bug-801-restored-state.md). It is older than that fix.

**How it shows.** A volume with pages on local disk is revived while that file system is frozen, and so can still be read. Reads of an eighth of those pages wait until it is thawed.

**Cause.** The volume gives a spare slab back, which changes a file. That blocks one of the disk's eight workers, and the reads behind it.

**Tried: giving the slab back only when the worker is idle.** The test failed as before: the worker is idle just then, and the reads come later.

**Not built: another thread for it.** A file has one worker, which keeps an erasure in order with the file's move to another directory. Out of that order, an erased header could come back in the copy.
Any write would block the reads all the same. The wait loses nothing, and ends with the thaw.

**Test.** `test_an_upgrade_reads_from_a_frozen_disk`, whose case with room for a spare slab is expected to fail.
