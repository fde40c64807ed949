# Bug 266: a donor whose slab files were restored after its start lent nothing

Status: fixed. Found by: an independent tester.

**Cause.** A donor will not overwrite a file that it has not read, and it reads them only at its start. So making its own failed for good.

**Fix.** It adds its own places at the end of such a file, and the next agent reads them all. The first fix renamed the file, which [hid it from an earlier build](bug-277-rollback-hides-moved-files.md).

**Cost.** Until then the unread places take room which `park_limit` does not count.

**Test.** `test_files_that_are_restored_after_the_start_keep_no_donor_from_lending`, which fails on 7fd321d. The tester's case held, once.
