# Bug 348: A killed volume was freed though its state folder was still there

Status: fixed. Found by: an independent tester of the fixes, before any release had it.

**Cause.** The agent looked for the marker by the path as it was given. With `--state ../state` and the working directory removed, or by way of a symbolic link that had
since changed, the marker seemed deleted. The next kill freed every slab, and the revived device answered `EIO`.

**Fix.** The path is resolved when the folder is opened.

**Test.** `test_the_way_to_the_folder_may_go` fails without the fix.
