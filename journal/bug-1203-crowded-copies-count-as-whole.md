# Bug 1203: copies that share a rack count as whole though every rack is back

Status: fixed. Found by: an independent check of the core.

**How it shows.** With three copies on three racks, or 4+2 on six, one rack is away for a while and returns. `degraded_bytes` is zero, and only `makeshift_bytes` is not.
If a rack and one more host are lost before the pages have moved, a quarter to two thirds of them are gone. [The table](../docs/operating.md#protection) promises that they survive.

**Cause.** Meanwhile two members of each stripe were put in one rack. A stripe counts as exposed only if one rack's loss alone would take it, so these are
upgraded last of all, and are not degraded.

**Fix.** A stripe that one rack's loss would leave no spare counts as degraded, unless the cluster has too few racks or the last search found no room in enough of them. It moves as before.

**Cost.** After a rack's return, `degraded_bytes` is above zero for as long as the pages take to move: 8 s, or what `repair_rate` allows.

**What is left.** A running volume finds the rack within about 2 s, and until then shows zero.

**Tried: counting such stripes while the rack is away.** That closes the gap. But with its third rack dead the volume was never whole: the test waited 30 s for it in vain.
A rack that is dead, drained or full would hold `degraded_bytes` above zero for good, against F5, and with it a critical alert and every procedure that waits for zero. It was not kept.

**Why no fix saves the pages.** While two racks are up, one of them has two of any three copies, so that rack and one host hold them all. The third may return, and those fail, before a byte can be sent.
Only a copy on local disk would be out of their reach. A host need not have one, and it would have to hold all that the volume has stored.

**Test.** `device/test_rack_and_host` fails without the fix. Its case of a volume that has not found the rack is expected to fail.

## They now count as degraded at once

The option that was not kept is now the fix, for this and [bug 1222](bug-1222-crowded-for-good-at-the-borrow-limit.md): a figure that operators wait on must not be zero while a promise does not hold.
A stripe that a rack and a host would take is degraded whenever the cluster may have a rack for each member, and a host that has never answered may be such a rack. The volume no longer judges whether racks have room.
A stripe whose donor has come back in another rack is graded anew; before, it could stay crowded and count as whole.

**Not chosen: local disk instead of crowding.** That keeps the promise throughout, but three copies on three racks would then page to disk, or stop, whenever one rack is drained.

**Cost.** `degraded_bytes`, and its alert, stay up for as long as a rack that the pages need is dead, drained or full. `crowded_bytes` says how much of it lacks only that rack.
Where `peers` names no racks and the cluster has too few, the same shows until every host has answered once.

**Tests.** `ShortOfARack`, `Crowded`, `device/test_rack_and_host` and `device/test_crowded_beside_other_slabs` fail without it. The simulator's referee holds the figure against the hosts' true racks.
