# Bug 2045: waiting page-outs use up the reserve

Status: open, and no fix has been tried. Found by: an independent check of volumes and donors.

**How it shows.** Four volumes with no local disk wrote to a full pool for a minute. Two thirds of the reserve then held pages, and one death among 24 donors was never repaired.

**Cause.** The fair share ousts slabs for the waiting volumes, and parks those that find no room. Their stripes are then degraded, and are refilled from the reserve. Page-outs take what was freed, and it begins again.

**To try.** Let the donor own the last room: no ordinary lease while a parked slab or a repair waits for it.

**Test.** `device/test_repair_at_the_limits`, which is expected to fail.
