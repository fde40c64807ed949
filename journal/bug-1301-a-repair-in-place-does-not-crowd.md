# Bug 1301: a repair in place does not crowd a stripe

Status: fixed. Found by: an independent check of the fix of [bug 1222](bug-1222-crowded-for-good-at-the-borrow-limit.md). 0.1.0 has it too.

**How it shows.** Three copies are in three racks, on full donors, and there is no local disk. One donor dies or drains. Another has all the room that is needed, in a rack that holds one copy.
It is lent nothing: the pages stay degraded, the drain does not end, and page-outs wait for good (F5, F32). No page is lost. With one slab free on each holder, all is whole within seconds.
Spreading in place leads to just this state, since the room that it frees is in such a rack.

**Cause.** `can_stand_in` refuses every rack that the stripe has, though a new stripe may have as many members in one rack as it has spares.

**Fix.** A repair or a drain in place may put as many members in one rack or zone as the stripe can lose, as a new stripe may. It prefers a donor that does not. The stripe is then graded as crowded, and spreads again when it can.

**Cost.** Until then it may not survive a rack and a host, and `makeshift_bytes` shows that.

**Test.** `device/test_crowding_in_place`, whose case without a spare slab fails without the fix.
