# Bug 240: cold pages became zeros when a program read its helper's staging area

Status: fixed. Found by: an independent tester, who also proposed the first fix. 233727e has it too.

**How it showed.** A debugger kept stopping the helper, while threads read the lane, as a scan of `/proc/self/maps` would. Cold pages came back as zeros, in silence.

**Cause.** When the helper is held up in a move, the lane is unregistered, so that it cannot go on later. From then on the program can fill the lane's gaps, by a read, a write or `mlock`.
The pager looked only afterwards, took what it found for pages that had moved, and recorded those over the ones that were out already.

**Fix.** Only pages that the helper was told to move can count as moved, and none of those was out. And before the lane is unregistered, the pager asks the kernel for the zero page at each of
their places. That succeeds only where nothing has moved in, and nothing can afterwards. So the verdict is the result of that call, and no later filling changes it.

The kernel can refuse the call for another reason: for lack of memory, or in a forked child that is itself forking. The lane's page table then decides, as before. What `mlockall` puts there is
all zeros, and zeros are never stored, so the page that did not move stays as it is. Only a program that writes into the helper's mapping could do harm then, as it can at any time.

By reading, the reference check had a gap of the same kind. Between its steps the lane was writable while the kernel could drop a page, so `mlockall` could have put zeros in its place, which would have gone back
to the program. The lane is now read-only whenever its pages are neither pinned nor marked as written. That has no test.

**Cost.** Up to 512 calls when a helper is held up, and one more exchange with it for a batch that has claimed pages. Neither was measured.

**Tests.** `test_read_lanes.py` and the cases `read` and `locked` of `test_filled_lanes.py` found zeros without the first part of the fix. Without the second, the case `written` found pages that were
still there and counted as evicted; it found no wrong byte. The case `locked` once hung under a load of over 200, which is [bug 44](bug-44-debugger-deadlock.md).
