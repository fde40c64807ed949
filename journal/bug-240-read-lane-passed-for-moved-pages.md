# Bug 240: cold pages became zeros when a program read its helper's staging area

Status: partly fixed. Found by: an independent tester, who also proposed the fix. 233727e has it too.

**How it showed.** A debugger kept stopping the helper, while threads read the lane, as a scan of `/proc/self/maps` would. Cold pages came back as zeros, in silence.

**Cause.** When the helper is held up in a move, the lane is unregistered, so that it cannot go on later. A read then maps the zero page there. The pager took that for a page that had moved, and recorded it over the one that was out already.

**Fix.** Once the lane is unregistered, the zero page does not count as moved. If one did move, its place reads as zeros all the same. It costs nothing.

An `mlock` of the lane in that same moment did likewise with real pages. So only pages that the helper was told to move can now count as moved. The reference check too counts only
its own batch's pages, which has no test.

**What remains,** by reading: if the lane is locked or written in that moment, a page that was to move but did not can still pass for one that did. Nobody has seen that, and it has no test.

**Tests.** `test_read_lanes.py` found a page of zeros in its one run without the fix, and passed three times with it. Both cases of `test_filled_lanes.py` found zeros without
the fixes, and both files then passed 24 runs of 24, eight at a time. With an earlier form of the second fix, at a load of over 200, the locked case hung once in ten, with the debugger stopped by
the pager while it held the helper. That looks like [bug 44](bug-44-debugger-deadlock.md), but was not established.
