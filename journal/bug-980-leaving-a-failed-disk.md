# Bug 980: Leaving a failed disk lost new writes

Status: fixed. Found by: an independent tester of the fix of [bug 803](bug-803-moved-disk-directory.md), before any release had it.

**How it showed.** The agent was given a sound `disk_directory` in place of a bad one. If that had failed, the next revival lost pages that were written to the sound one.

**Cause.** A revival took the oldest file of each name, so a move had to delete the old file before it went on. That failed, or never returned.

**Fix.** A move writes nothing to the old disk. A note beside the new file says when it arrived, and a revival takes the latest.

**Cost.** Files that were copied stay in the old directory until the operator deletes it.

**Test.** `test_a_volume_leaves_a_bad_disk_for_a_sound_one` fails without the fix.
