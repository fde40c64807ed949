# Bug 277: a rollback hid slab files that had been moved aside

Status: fixed. Found by: an independent tester. It came with the first fix of [bug 266](bug-266-late-slab-files.md).

**How it showed.** Both holders' disks arrived after their agents had started, another borrower leased there, and both donors then went back to 7fd321d. A borrower that was paused throughout lost its pages, visibly.

**Cause.** The late files had been given numbers above 7, which that build does not read.

**Fix.** Nothing is renamed. The donor adds its own places at the end of a late file, so any build finds both kinds. It leaves a file alone while another process has it open, since a copy that is under way would overwrite them.

**Cost.** None known. A file system without leases cannot say whether a file is open.

**Tests.** `test_an_earlier_build_would_find_files_that_came_late` fails without the fix. `test_nothing_is_added_to_a_file_that_is_still_being_restored` holds its second half. The tester's case held three times.
