# Bug 1312: an owner's `memory.zswap.writeback = 0` is lost

Status: fixed. Found by: an independent check of the fixes to the adviser. It came with the fix of bug 1286.

**How it shows.** The owner writes 0 while the container is paged, or wrote it before an older agent took the container on and was upgraded. After `swap off`, or once `attach` has let go, the file holds 1.

**Cause.** The adviser holds the file at 1, and gives back only what it read when the container was first taken on. An older agent's record does not name the file.

**Fix.** Whenever the adviser finds a 0 there, it records that before it writes. An owner's later 1 cannot be seen, so the ban is what comes back.

**Test.** `swap/test_late_ban_on_writeback` has the first of the two ways.
