# Bug 1250: copies that spread onto larger slabs stay past the borrow limit

Status: fixed. Found by: an independent check of the fix of [bug 1222](bug-1222-crowded-for-good-at-the-borrow-limit.md), which caused it.

**How it shows.** A volume with three copies or 4+2 is at its `borrow_limit`, and a rack returns whose donors have a larger `slab`. With a limit of 48 MiB it then held 60 MiB for good
if their slabs were twice as large, and 67 MiB if they were eight times as large. Some pages stay crowded. No page is lost.

**Cause.** A stripe with a larger slab counts as whole, but costs more than the one that it replaces. `Placer::start` counts all the crowded stripes as freed already,
so spreading goes on until the new stripes alone have reached the limit.

**Fix.** Only the one stripe that is being emptied counts as freed.

**Cost.** Pages whose spreading would not fit within the limit stay crowded.

**Test.** `device/test_spreading_onto_larger_slabs`, whose case of a larger slab fails without the fix.
