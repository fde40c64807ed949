# Bug 1300: spreading takes the only room that page-outs could use

Status: open. Found by: an independent check of the fix of [bug 1222](bug-1222-crowded-for-good-at-the-borrow-limit.md), which caused it.

**How it shows.** Three copies, and no local disk. One rack has plenty, a second is full, and a third begins to lend 8 MiB. All of that goes to spreading the crowded stripes.
Page-outs then wait, with 120 MiB free in the first rack, where 7 MiB more were taken before. No page is lost. With local disk, the pages go there.

**Cause.** A new stripe needs a slab outside the first rack, and so does each old one that spreads. Nothing crowds a stripe again to make room.

**Why the fix stays.** Each such slab serves one of the two. To keep it for page-outs that may never come leaves stored pages to be lost with a rack and a host, which is worse than a wait.
Had the third rack lent from the start, the pool would have filled in the same way. Crowding stripes again on demand was not tried: it takes protection from pages that have shown as whole.

**Test.** `device/test_room_after_spreading` is expected to fail.
