# Bug 277: a rollback hides slab files that were moved aside

Status: open. Found by: an independent tester. It came with the fix of [bug 266](bug-266-late-slab-files.md).

**How it shows.** Both holders' disks arrive after their agents have started, another borrower leases there, and both donors then go back to 7fd321d. A borrower that was paused throughout loses its pages, visibly. The files stay whole.

**Cause.** That build reads only the files numbered 0 to 7, and there are two files for one number.

**Not tried.** Taking a late file's slabs up while the donor runs would end it. Undoing the fix would bring back a donor that lends nothing, for a far likelier trigger.

**Test.** `test_an_earlier_build_would_find_files_that_came_late` is expected to fail.
