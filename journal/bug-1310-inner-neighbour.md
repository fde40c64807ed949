# Bug 1310: a runaway in one inner service gets another service killed

Status: fixed. Found by: an independent check of the fixes to the adviser. It came with the fix of bug 1281.

**How it shows.** A slice inside a container may hold 96 MiB. Its two services may hold 48 each, and may not swap. One has a server of 44 MiB, and in the other `dd` writes a tmpfs file.
Unpaged, the kernel kills `dd`. Paged, the adviser first kills the server. That breaks B7.

**Cause.** The writer passes its own limit between two looks, and takes the sum past the slice's. The walk meets the slice first, and chooses its largest process.

**Fix.** The sum counts only while no cgroup beneath is past a total of its own.

**Test.** `swap/test_inner_neighbour`.
