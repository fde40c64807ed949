# Bug 238: a paused borrower's slabs were deleted when its agent went from a shown boot id to the kernel's own

Status: fixed. Found by: an independent tester, in a real 6.12 guest. It came with the second fix of [bug 113](bug-113-new-boot-id-is-no-proof.md).

**How it showed.** The first agent was shown a boot id, as in a system container, and the next was not. Between them the runtime folder was emptied and `disk_directory` was
mounted anew, so that the paused borrower's lock was not seen. Its pages were lost, visibly.

**Cause.** A lock's file may be on another device only after a real reboot. The agent checked that its own boot id was the kernel's, but not that the record's had been.

**Fix.** The record says so, and both must be. Otherwise the death is only presumed, and the slabs are kept.

**Cost.** One more field in the record. After a reboot that renumbers the disks, the slabs of a record without it stay on donors' disks.

**Test.** `test_a_copy_of_the_whole_disk_on_this_kernel_frees_nothing[first agent]` fails without the fix. The tester's case held, once.
