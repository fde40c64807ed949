# Bug 1222: at the borrow limit, copies that share a rack never spread again

Status: open. Found by: an independent check of the fix of [bug 1203](bug-1203-crowded-copies-count-as-whole.md).

**How it shows.** A volume with three copies or 4+2 is at its `borrow_limit`. A rack is away for a while, and returns with plenty of room. The pages stay crowded for good, and
`degraded_bytes` stays zero. The loss of a rack and one more host then takes a third of them or more.

**Cause.** The repair that crowded them was allowed to pass the limit, but an upgrade is not. Its search fails, which is taken to mean that too few racks have room.

**Test.** `device/test_spreading_at_the_borrow_limit`, whose case at the limit is expected to fail.
