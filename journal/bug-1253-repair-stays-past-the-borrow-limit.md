# Bug 1253: a repair onto larger slabs stays past the borrow limit

Status: partly fixed. Found by: an independent check of the fix of [bug 1221](bug-1221-a-larger-slab-cannot-stand-in.md). It is older than that fix.

**How it shows.** A volume with two copies is near its `borrow_limit`, a holder dies, and the only other donor has slabs four times as large. With a limit of 34 MiB it then held 53 MiB for good,
and 9 of its 16 MiB stayed degraded. No page is lost.

**Cause.** Each new stripe costs more than the one that it replaces. `Placer::start` counts all the degraded stripes as freed already, so the repair goes on until the new stripes alone
have reached the limit, and the rest are never freed. To keep to the limit would leave more pages degraded.

**Also with a code.** If too few donors have room, 4+2 is repaired into three copies, which take twice as much. That too stopped at the limit, and then no donor was asked at all.

**Fix, in part.** At the limit, a repair still asks the donors, and replaces members in place by slabs that are no larger. So that volume becomes whole, though it stays past the limit while it has copies.

**Tried: counting only the stripe at hand as freed.** The volume of the test then kept to its limit, with 35 MiB of 36. But 15 of its 16 MiB stayed on one donor, where one more loss would take them. It was not kept.

**Why no fix keeps both.** Each member needs a slab of its own, so the 16 new copies of the test take 64 MiB. Several members in one slab would need a new protocol and a new state format.

**Tests.** `Crowded.OutlivesAKillAndALossAtAnyMoment` fails for 4+2 without the fix. In `device/test_repair_onto_larger_slabs`, the case of a larger slab is expected to fail.
