# Bug 1261: a holder that returns with another slab size is not repaired

Status: partly fixed. Found by: an independent check of clients' records against the promises. 0.1.0 has it too.

**How it shows.** The other donors are full and there is no local disk. A holder restarts with its disk, another `slab` and plenty of room. Its copies stay parked and
degraded for good, and it lends nothing (F5). No page is lost. With the same `slab` the volume is whole within a second.

**Cause.** `Unparker::start` refuses a slab of another size than the donor now lends. `VacancySearch::find_one` leaves out a member's own donor, because that could unpark it.
So neither way of repairing in place applies.

**Fix.** A member's own donor may stand in if it now lends slabs of another size.

**What is left.** If those are smaller, they cannot hold the member's rows, and the pages stay degraded until another donor has a slab free or the old `slab` is back.
Unparking at the old size would do, but the donor counts all its memory in slabs of one size. That was not tried.

**Test.** `device/test_holder_with_a_new_slab_size`, whose case of a larger slab fails without the fix. That of a smaller one is expected to fail.
