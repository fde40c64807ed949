# Bug 183: after a `munmap` that failed, a page read as zeros

Status: fixed. Found by: reasoning about [bug 1](bug-01-calloc-returns-old-bytes.md), and then a test.

**Cause.** Linux 7.3 reports a `munmap` that fails on a seal; 6.12.124 does not. If the only cold pages in its range had no markers yet, and another thread merged their mapping with the part
below, it looked as if the call had succeeded and that part had grown.

**Fix.** The process is held then in any case, so the pager asks the tracer what the call returned. It does so for an `mremap` that meets a seal, too. A thread that a debugger
has, one of another process, and `brk` are still judged by the layout; no test has met that.

**Cost.** A wait for that thread to stop, in that rare case only.

**Test.** `test_a_failed_unmapping_keeps_a_page_that_has_no_marker_yet`. Its program read zeros in 3 runs of 3 before the fix.
