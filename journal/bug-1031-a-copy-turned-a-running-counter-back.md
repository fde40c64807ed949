# Bug 1031: a copy over a running volume's state made it repeat nonces

Status: fixed. Found by: an independent check of volumes and donors, from the code.

**How it showed.** A backup is written over the state folder of a device that is running. Reads fail with `EIO`, and later writes are sealed with write numbers that have been used.

**Cause.** The process counted in the mapped file itself.

**Fix.** It counts on its heap, and only raises the witnesses and the file to that. The pages whose records were overwritten still fail.

**Test.** `LastingState.NoWriteNumberIsUsedAgainIfFilesArePutBackUnderARunningVolume` fails without the fix.
