# Bug 802: A moved state folder was accepted, and the agent kept deleting the volume's slabs

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** A killed device's folder was moved, and a device started on it 7 s later. What was then written was `EIO` seconds later, again and again.

**Cause.** A move was told by a link in `disk_directory`, which the agent removes with the slabs. And the agent reminds donors of a death for a week, even of a volume that has enrolled since.

**Fix.** The folder itself says where it belongs. The agent names the record of such a death after the marker, so a folder that is moved back too late is refused as well.
Should a volume enrol all the same, the agent says no more of its death.

**Cost.** One more look at `disk_directory` in a revival.

**Test.** `test_a_folder_that_has_been_away_is_refused_anywhere` and `test_a_volume_that_enrols_is_no_longer_reported_dead` fail without the fix.
