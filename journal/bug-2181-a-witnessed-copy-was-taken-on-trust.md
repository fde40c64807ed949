# Bug 2181: a copy that a witness vouched for was never read back, and a spoilt witness went unmarked

Status: the witness is fixed, and the copy partly. Found by: a review of the code and of removed tests. Both were reproduced in the simulator.

**How it showed.** With three copies, an heir that lost what it was given counted as a copy, and the volume showed nothing degraded. The case of `CannotBeMended` that says so had been removed.
And where a witness disagreed with a source that was right, the repair ended with the witness's bad page still counted, until a read or the scrubber came upon it, up to a day later.

**Cause.** The volume read only the pages that the heir called doubtful, and only from the heir.

**Fix.** It also reads 16 live pages of each new slab, spread evenly, and does not count on the slab unless their seals are right.
Once a copy has proved right where the witness disagreed, the scrubber reads those rows from every member, at a sixteenth of `repair_rate`, and blames as usual. The repair does not wait for that.

**What is left.** An heir that spoils one page in a slab, after it has compared it, is found only by a read or the scrubber, like a donor that spoils a page-out.
Reading all of it back would send every repair and drain through the borrower, which `SeatRefill` promises that they do not.

**Cost.** One read of 64 KiB for each slab that is copied, and its round trip.

The new timing also makes `FullDisks.NoPageIsLostWhenSlabsComeAndGoUnderLoad` meet [bug 1012](bug-1012-last-slabs-stay-unused.md), with 4+2 and neither reserve nor local disk: copies fill four donors of six, and writes wait for good.
Without this change 3 of the seeds 1 to 80 met it, and with it 5 of 1 to 60, the test's own among them. That one write is now an expected failure, and every page must still read back.

**Tests.** `CannotBeMended`, with three copies whose writes are lost, is back as it was. `WitnessedRefill.BlamesAWitnessThatProvesSpoilt`.
