# Bug 1222: at the borrow limit, copies that share a rack never spread again

Status: fixed. Found by: an independent check of the fix of [bug 1203](bug-1203-crowded-copies-count-as-whole.md).

**How it shows.** A volume with three copies or 4+2 is at its `borrow_limit`. A rack is away for a while, and returns with plenty of room. The pages stay crowded for good, and
`degraded_bytes` stays zero. The loss of a rack and one more host then takes a third of them or more.

**Cause.** The repair that crowded them was allowed to pass the limit, but an upgrade is not. Its search fails, which is taken to mean that too few racks have room.

**Fix.** At the limit, such stripes may pass it as a repair does, one at a time. That comes before compaction and before leaving local disk, either of which kept a busy coded volume from ever asking.
A search that the limit has cut short no longer counts as a lack of racks.

**Tried first.** With a repair's deadline, the next stripe began before the last was freed, and the volume held nearly twice its limit.

**Cost.** It passes the limit by a stripe or so meanwhile.

**When only the returning rack has room.** Spreading needed room for a whole stripe. Now a member that shares a rack is replaced in place, as for a repair, and the stripe's record gets its new grade.
That also works while page-outs wait at the limit, which had kept the search from its turn. The stripes count as degraded for as long as a rack that they lack has room, even if its slabs are too large for the limit.
With a pause after each member, 4+2 took over 30 s in `Crowded`, so the next search now begins as soon as one is done.

**Its cost.** A stripe takes no writes while its member is copied. Room moves from the returning rack to the crowded ones, where [page-outs may be unable to use it](bug-1300-spreading-takes-the-room-for-page-outs.md). With slabs too large for the limit, `degraded_bytes` stays above zero until that is raised.

**What is left.** If the rack returns full, or with smaller slabs, the pages stay crowded. `makeshift_bytes`, its alert and the log say so, but `degraded_bytes` is zero.
A smaller slab cannot hold a member's rows. To count those stripes as degraded all the same [was tried](bug-1203-crowded-copies-count-as-whole.md); it would stall a change of `slab` that goes rack by rack.

**Tests.** `Spreading`, `Crowded`, and `device/test_spreading_at_the_borrow_limit`, whose cases at the limit and with full racks fail without the fixes.
In `device/test_crowded_beside_other_slabs`, the case of smaller slabs is expected to fail.

## They now count as degraded at once

Pages that cannot spread, for whatever reason, [count as degraded](bug-1203-crowded-copies-count-as-whole.md#they-now-count-as-degraded-at-once), and the case of smaller slabs passes.
They still do not spread onto smaller slabs in place, so a change of `slab` that goes rack by rack must wait for `degraded_bytes` to equal `crowded_bytes`, not for zero.
