# Bug 1315: a container waits for good if a cgroup in it has `memory.zswap.writeback = 0`

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: an independent check of the fixes to the adviser. It is what is left of bug 1286.

**How it shows.** As in that bug, but the setting is on a cgroup inside the container. It shows "waiting for swap", and no page is ever written. That breaks B7.

**Cause.** The adviser holds only the container's own setting at 1.

**Test.** `swap/test_inner_ban_on_writeback` is expected to fail.
