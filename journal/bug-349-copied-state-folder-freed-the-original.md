# Bug 349: A device that was started on a copy of a state folder destroyed the original's pages

Status: fixed. Found by: an independent tester of the fixes, before any release had it.

**Cause.** The lock is on the folder, and a copy has the same keys. Both processes were the volume's owner, and ending the copy freed every slab. By reading, an old copy could also serve stale pages.

**Fix.** The link in `disk_directory` leads to the original's marker. A revival whose marker is another file is refused, with the original's path.

**What is left,** by reading. A copy that is put back in the original's place passes for it, and so does any copy if the link could never be made.

**Test.** `test_a_folder_that_was_copied_or_moved_is_refused` fails without the fix.
