# Bug 2008: going back to 2642cefe lost the pages on local disk, if `disk_directory` had changed

Status: fixed, by a refusal. Found by: an independent check of the operator's tools.

**How it showed.** The earlier release revived the volume, logged that slabs were missing, and failed every read.

**Cause.** The folder in a new directory has a number after the marker's name, and only `disk-folders` says so. That file came without a new version of the state, so the earlier release ignored it.

**Fix.** While the volume has any folder that such a release would not find, its file `moves` has an unknown version. 2642cefe reads that file, and so refuses the state and changes nothing.
91c9fce4 and this release ignore it. Raising the version of the whole state would have shut out 91c9fce4 too, which reads it rightly.

**Tried.** A link with the marker's name. The earlier release takes no link for its folder, and lost the pages all the same.

**Cost.** Such a volume is refused even if it has no page on local disk. If it is the swap's, pages wait until the later release is back, so the manual says to turn swap off first.
State that 91c9fce4 has moved is marked only once this release has revived it.

**Test.** `test_a_release_that_knows_one_folder_finds_the_slabs_or_refuses_the_state` in `tests/device/test_moved_disk.py`. With the real 2642cefe, the first case now gets the refusal.
