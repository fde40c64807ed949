# Bug 2150: after a move to another `disk_directory`, deleting the old one frees nothing

Status: open, and no fix has been tried. Found by: an independent check of the operator's tools.

**How it shows.** The old disk stays in use and cannot be unmounted, until the volume's process ends or is replaced. No page is lost.

**Cause.** `DirectDisk` never closes a retired folder's files, and `LocalDisk` keeps the folder open.

**A fix** would close both on a worker, since that disk may hang, once the folder has been released.

**Test.** `test_deleting_the_old_directory_frees_its_room` in `tests/device/test_moved_disk.py`, an expected failure.
