# Bug 1253: a repair onto larger slabs stays past the borrow limit

Status: open. Found by: an independent check of the fix of [bug 1221](bug-1221-a-larger-slab-cannot-stand-in.md). It is older than that fix.

**How it shows.** A volume with two copies is near its `borrow_limit`, a holder dies, and the only other donor has slabs four times as large. With a limit of 34 MiB it then held 53 MiB for good,
and 9 of its 16 MiB stayed degraded. No page is lost.

**Cause.** Each new stripe costs more than the one that it replaces. `Placer::start` counts all the degraded stripes as freed already, so the repair goes on until the new stripes alone
have reached the limit, and the rest are never freed. To keep to the limit would leave more pages degraded.

**Test.** `device/test_repair_onto_larger_slabs`, whose case of a larger slab is expected to fail.
