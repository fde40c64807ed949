# Bug 2148: a device without `--state` never follows a changed `disk_directory`

Status: open, and no fix has been tried. Found by: an independent check of the operator's tools.

**How it shows.** It keeps filling the old disk, and its writes then wait beside an empty new one. No page is lost.

**Cause.** Only a volume with a state folder has a `LocalDisk`, which is what changes directories.

**A fix** would give `DirectDisk` the new directory for its nameless files, and retire the old ones.

**Test.** `test_a_volume_without_a_state_folder_uses_the_new_directory_too` in `tests/device/test_moved_disk.py`, an expected failure.
