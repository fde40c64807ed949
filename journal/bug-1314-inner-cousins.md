# Bug 1314: services two levels beneath a shared limit get their whole container killed

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: an independent check of the fixes to the adviser. It is what is left of bug 1281.

**How it shows.** As in that bug, but each service that may not swap is a grandchild of the slice. Unpaged, the kernel kills one service. Paged, the whole container is killed at its total. That breaks B7.

**Cause.** `read_excess` adds up only the children whose own limit on swap is lifted.

**Test.** `swap/test_inner_cousins` is expected to fail.
