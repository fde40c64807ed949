# Bug 351: In a full coded pool, scattered trims make no room

Status: open. Found by: an independent tester of the fixes. bca17be has it too.

**How it showed.** A 4+2 volume filled its donors and its local disk. Three pages in four were trimmed, and writes still waited 25 s later, with nothing moved. With
two copies they went on. Random rewrites came to the same stop, with 260 MiB live in stripes that hold 336.

**Cause.** A coded row takes new pages only when all its cells are free. Compaction would free rows, but needs free rows to write to.

**Not tried.** Keeping some rows that only compaction may use. It would also have to begin below its 35% of holes once page-outs wait, and to write to the stripe that it empties.

**Test.** `test_scattered_trims_make_room_in_a_full_coded_pool` is expected to fail.
