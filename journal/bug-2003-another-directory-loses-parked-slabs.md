# Bug 2003: a restart with another `disk_directory` loses parked slabs

Status: fixed, but for a reboot while slabs are parked in the old directory. Found by: an independent check of the record of clients' requests.

**How it showed.** Two donors had parked slabs, got a new `disk_directory` and were restarted. Those pages were lost, and stayed lost with the old setting back.

**Cause.** A parked slab whose place was not found lost its record, so the welcome told its volume that it was gone. The volume later had the place deleted.

**Fix.** The agent notes its folders on disk beside its memory, and also reads the earlier ones. Slabs in memory move to the new disk at once, and parked ones are served where they are until their volumes have moved them.
A parked slab that is found nowhere stays listed, as torn and with reads that fail, so a disk that was only not mounted costs nothing once it is back.

**Cost.** The old directory is needed until `parked_bytes` is zero. The list does not outlast a reboot.

**Tests.** `test_parked_slabs_are_read_from_the_last_directory_until_they_are_gone`, and `RestartedDonor.KeepsParkedSlabsThroughAStartWithoutItsDisk`.
