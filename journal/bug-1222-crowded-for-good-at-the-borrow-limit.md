# Bug 1222: at the borrow limit, copies that share a rack never spread again

Status: partly fixed. Found by: an independent check of the fix of [bug 1203](bug-1203-crowded-copies-count-as-whole.md).

**How it shows.** A volume with three copies or 4+2 is at its `borrow_limit`. A rack is away for a while, and returns with plenty of room. The pages stay crowded for good, and
`degraded_bytes` stays zero. The loss of a rack and one more host then takes a third of them or more.

**Cause.** The repair that crowded them was allowed to pass the limit, but an upgrade is not. Its search fails, which is taken to mean that too few racks have room.

**Fix.** At the limit, such stripes may pass it as a repair does, one at a time. That comes before compaction and before leaving local disk, either of which kept a busy coded volume from ever asking.
A search that the limit has cut short no longer counts as a lack of racks.

**Tried first.** With a repair's deadline, the next stripe began before the last was freed, and the volume held nearly twice its limit.

**Cost.** It passes the limit by a stripe or so meanwhile.

**What is left.** Spreading needs room for a whole stripe. If only the rack that has returned has any, or its slabs are too large for the limit, the pages stay crowded, and only `makeshift_bytes` shows it.
To replace one member in place would do, and was not tried. Nor was it tested whether page-outs that wait all the time can keep the search from its turn.

**Tests.** `Spreading`, and `device/test_spreading_at_the_borrow_limit`, whose case at the limit fails without the fix. Its case of full racks is expected to fail.
