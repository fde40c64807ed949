# Bug 855: with `disk_copy`, donors with full disks lent nothing

Status: gone with the setting, which is [refused](bug-808-cache-was-the-last-copy.md). Found by: an independent check of the promises.

**How it showed.** Every page had one copy, on the borrower's disk, though donors offered memory.

**Cause.** A lease set disk aside even for a slab that was to be a cache.

**Test.** `test_a_copy_there_may_not_stand_in_for_a_donors`.
