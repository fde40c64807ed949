# Bug 857: with `disk_copy`, a paused volume lost its copies on donors

Status: gone with the setting, which is [refused](bug-808-cache-was-the-last-copy.md). Found by: an independent check of the promises.

**How it showed.** Once its lease had run out, donors held nothing of it.

**Cause.** A cache was dropped where a slab is parked. A silent volume cannot say whether its own disk still works.

**Test.** `test_a_copy_there_may_not_stand_in_for_a_donors`.
