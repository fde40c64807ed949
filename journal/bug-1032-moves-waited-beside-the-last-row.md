# Bug 1032: pages stayed on local disk beside a code's last free row

Status: fixed. Found by: the simulator, in one of 1,500 new seeds. The fix of [bug 1030](bug-1030-a-repair-took-the-last-free-row.md) caused it, and no release had it.

**How it showed.** A 4+2 volume still had pages on local disk, 30 s after donors had room.

**Cause.** It had up to three cells free beside the row that is kept. The mover took those for room and asked for no stripe, but its writes needed a whole row and were dropped.

**Fix.** Less than a row counts as no room.

**Test.** `test_a_move_with_less_than_a_row_to_spare_asks_for_room` runs that seed, which fails without the fix.
