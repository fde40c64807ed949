# Bug 351: In a full coded pool, scattered trims make no room

Status: fixed. Found by: an independent tester of the fixes. bca17be has it too.

**How it showed.** A 4+2 volume filled its donors and its local disk. Three pages in four were trimmed, and writes still waited 25 s later, with nothing moved. With
two copies they went on. Random rewrites came to the same stop, with 260 MiB live in stripes that hold 336.

**Cause.** A coded row takes new pages only when all its cells are free. Compaction would free rows, but needs free rows to write to.

**Fix.** Page-outs leave one row free. When they wait and no stripe can be had, the `RowPacker` moves the pages of partly filled rows, in the order of the rows
and in multiples of k. No such row has k pages, so each move frees at least as many rows as it takes.

**Not built.** Filling a row's dead cells in place would need no spare row. But its parity is wrong until all members have the write, and a kill then leaves the live page unprotected.

**Cost.** A full coded pool holds k pages fewer. While it stays full, packing goes a few rows to a round trip.

**Tests.** `test_scattered_trims_make_room_in_a_full_coded_pool`, and `Compaction.ScatteredRewritesGoOnInACodedPoolWithNoRoomForAnotherStripe`.
