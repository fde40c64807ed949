# Bug 981: Leaving a frozen disk stopped reads

Status: fixed. Found by: an independent check of the fix of [bug 803](bug-803-moved-disk-directory.md), which caused it.

**How it showed.** The agent was given a sound `disk_directory` in place of a frozen one, and reads hung.

**Cause.** The move deleted the old file, on the thread that serves reads.

**Fix, cost and test.** Those of [bug 980](bug-980-leaving-a-failed-disk.md): a move writes nothing to the old disk.
