# Bug 99: `mlockall` during a reference check turned cold pages into zeros

Status: fixed. Found by: an independent tester.

**How it showed.** A process called `mlockall(MCL_CURRENT)` just as its pages were leaving, and read zeros. It needed a reference check: a FUSE server or
a host with NFS, or since [bug 27](bug-27-pipes-missed-writes.md), any container under the hook or `attach`.

**The cause.** The check has the kernel drop the staged pages, and takes those that are still there for ones in use. `mlockall` filled the places of the dropped
ones with new pages of zeros, and those were put back.

**The fix.** The staging lane is `PROT_NONE` from just before the pages are dropped until the pager has looked, so `mlockall` skips it. And a page
counts as put back once it is in its own place, whatever has filled the one that it left. Before that second change, an earlier form of the test below took two minutes in 3 runs of 6.

By reading, one gap is left: the kernel's own reclaim would have to drop a page, and `mlockall` fill its place, both within the microseconds in which the page is
given up, unpinned and within reach.

**The cost.** One `mprotect` for each checked batch, and a second if a page stays. Not measured.

**Tests.** `test_the_check_takes_no_page_that_mlockall_has_made_for_the_programs` read zeros in 3 runs of 4 without the fix, and passed 8 of 8 with it. The tester's
own case showed nothing on crowded cores, with the fix or without.
