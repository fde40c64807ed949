# Bug 2048: `doctor` passed a pool that could lend nothing

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** The donors' disks were 85% full, and every page went to local disk alone. `doctor` called each disk `ok`, and the pool "enough for protection 2".

**Cause.** A donor told its room without asking its disk, and the check of the disk did not know of `disk_floor_percent`.

**Fix.** `doctor` asks each donor for the room that its disk could park, and counts only what is free above the floor on its own.
Volumes still hear of the memory alone. They find out by a refused lease, which is what makes a donor log the reason.

**Cost.** A flag on a ping, and a field in the status. Donors of 91c9fce4 ignore the flag. `status` and the metrics still show the whole offer.

**Test.** `test_the_doctor_knows_that_a_donor_under_the_floor_lends_nothing` in `tests/operations/test_disk_floor.py`.
