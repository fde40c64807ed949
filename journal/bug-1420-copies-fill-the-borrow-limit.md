# Bug 1420: a coded volume at its borrow limit took no more writes, for good

Status: fixed. Found by: an independent record of clients amid faults. 2642cefe has it too.

**How it showed.** A 4+2 volume of 32 MiB had six donors, a `borrow_limit` of 72 MiB and no local disk. One donor was away for some seconds, so the repair made three copies, and the volume held 84 MiB.
After the donor's return the status showed nothing degraded, but every write waited, however much was lent. No page was lost.

**Cause.** The move back into the code was an upgrade, which may not pass the limit. So no coded stripe could be leased, though each frees twice what it takes. [Bug 1253](bug-1253-repair-stays-past-the-borrow-limit.md) knew only that the volume stayed past its limit.

**Fix.** At the limit, that move passes it in the way that spreading over racks does. All the stripes of copies count as about to be freed, since the volume may be past its limit by more than one of them.
It was coded again 3 s after the donor's return, and held 48 MiB.

**Wrong guess.** That alone did nothing while a writer waited, as the first run's seed showed: the search for a stripe of any grade took the place of the move's. Page-outs that are stuck at the limit now give way to it.

**Test.** `device/test_copies_at_the_borrow_limit` has a case that fails without each part.
