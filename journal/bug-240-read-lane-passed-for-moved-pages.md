# Bug 240: cold pages became zeros when a program read its helper's staging area

Status: fixed. Found by: an independent tester, who also proposed the fix. 233727e has it too.

**How it showed.** A debugger kept stopping the helper, while threads read the lane, as a scan of `/proc/self/maps` would. Cold pages came back as zeros, in silence.

**Cause.** When the helper is held up in a move, the lane is unregistered, so that it cannot go on later. A read then maps the zero page there. The pager took that for a page that had moved, and recorded it over the one that was out already.

**Fix.** Once the lane is unregistered, the zero page does not count as moved. If one did move, its place reads as zeros all the same. It costs nothing.

**Not tried.** The tester suspects that an `mlockall`, or a write to the lane, in that same moment could do likewise with real pages. Nobody has seen that.

**Test.** `test_read_lanes.py` found a page of zeros in its one run without the fix, and passed three times with it.
