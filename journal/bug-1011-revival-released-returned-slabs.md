# Bug 1011: a revival gave up slabs that had come back

Status: fixed. Found by: an independent check of the fix of [bug 844](bug-844-revival-forgot-losses.md), which caused it.

**How it showed.** Both holders restarted without their disks, and later with them. A revived device failed every read, where ac820ce has all its pages.

**Cause.** The state remembered those slabs as gone, and the revival released them.

**Fix.** That fix is undone. Bug 844 has since been fixed in another way.

**Test.** `test_a_revival_finds_slabs_whose_disks_were_missing_for_a_while`.
