# Bug 856: with `disk_copy`, a slow donor was never named or left

Status: gone with the setting, which is [refused](bug-808-cache-was-the-last-copy.md). Found by: an independent check of the storage core.

**How it showed.** Reads were 8.5 to 11 times slower after 25 s, and `slow_donors` was 0.

**Cause.** A donor is slow only beside another that has been read, and each page had one donor.

**Test.** `test_a_copy_there_may_not_stand_in_for_a_donors`.
