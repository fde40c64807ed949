# Bug 2254: an agent that is started on a good copy of its disk erases the copy's slabs

Status: fixed. Found by: an independent tester of the fix of [bug 2246](bug-2246-sparse-copy-is-believed.md), which caused it. It was never released.

**How it showed.** Stop, `cp -a`, a new `disk_directory`, start. Once the old directory was deleted, or the host rebooted, the parked pages were lost.

**Cause.** A copy's stamps prove nothing, so the original was chosen, and every other place was erased.

**Fix.** A place in `disk_directory` is never erased for one in an earlier folder. It stays until the slab is released.

**Cost.** Such a slab takes room on both disks meanwhile.

**Test.** `test_a_copy_of_parked_slabs_is_kept_for_when_the_original_has_gone`.
