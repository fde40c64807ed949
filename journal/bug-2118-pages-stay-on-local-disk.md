# Bug 2118: pages stay on local disk beside an empty donor

Status: open, and no fix has been tried. Found by: an independent check of volumes and donors.

**How it shows.** Page-outs had filled one donor, with each second copy on local disk. A minute after another donor had offered 4 GiB, nothing had moved, against F8. This may be the cause of bug 1530.

**Cause.** No heir takes the place of local disk, so the `Mover` needs a whole new stripe, and with it a slab on the full donor.

**To try.** Let an heir fetch from the donor's copy.

**Test.** `device/test_repair_at_the_limits`, which is expected to fail.
