# Bug 104: a donor at its `park_limit` stayed unfit for ever after a stall of its disk

Status: fixed. Found by: an independent tester.

**Cause.** Only a probe makes a disk fit again, and it needed room for a slab of its own.

**Fix.** With no room, it saves the first page of a lent slab again.

**Cost.** None.

**Tests.** `TrustsAFullDiskAgainOnceItIsMended`. At first it passed without the fix, since a slab that was released made room. It now leaves none, and was seen to fail without it.
