# Bug 2006: a restored state folder was accepted after a drain, and released the only copies

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** A device's state folder was backed up, both holders were drained, and the files were put back. The device served, every read failed, and the new donors went from 128 MiB to none.

**Cause.** Two guesses. The witness covered cells, and a copy between donors changes none. And a volume released every slab that its records did not name, without asking whether the records could be the ones at fault.

**Fix.** The witness also has a checksum of the slabs on donors, so such files are refused. A counter of slab ids would not do: a backup can fall between the taking of an id and the end of the copy.
Earlier releases leave that checksum behind, so it counts only while its own copy of the epoch is the latest.

A snapshot of the whole machine takes the witness back too. So a volume now releases an unnamed slab only if it has counted that id itself. At a later id it logs an error, skips 2^28 ids, and keeps all slabs with those until it ends.

**Cost.** The witness's last 24 bytes, and a file `skipped-ids`, which earlier releases ignore. After a snapshot, donors hold the newer slabs until the volume is closed. The volume still cannot read pages from them, and still writes to the slabs that it does name (bug 801).

**Tests.** `test_a_copy_from_before_a_drain_is_refused_and_costs_no_page` in `tests/device/test_old_state.py`. In `LastingState`: `AStripesFileFromBeforeACopyBetweenDonorsIsRefused`, `SlabsThatAreNewerThanItsRecordsAreKeptUntilItEnds`,
`ItsDonorsSlabsAgreeWithItsWitnessAfterEveryInstruction` and `MayHaveBeenUsedByAReleaseThatKeptLessInItsWitness`.
