# Bug 842: one donor's pause stopped a 4+2 volume's writes for good

Status: partly fixed. Found by: an independent check of the storage core.

**How it showed.** Six donors were half full, and one was paused for 15 s. With no local disk, writes then stopped at 575 MiB of 1,024. With one, pages stayed on it.

**Cause.** The repair made three plain copies, at twice the room, until five donors were full. The way back needs a free slab on all six at once.

**Fix.** Copies of a volume that has had its code leave each donor its last slab, unless some pages have no spare left. A coded stripe that takes last slabs is kept
from page-outs until it has emptied enough stripes of copies for each of those donors to have one free again.

**Not chosen.** To leave a stripe with one spare unrepaired. That weakens the promise of repair, and new page-outs would fill the donors with copies all the same.

**Cost.** While too few donors have room for the code, one slab of each goes unused by that volume.

**If the last slabs go all the same,** to another volume or to a repair with no spare left, the volume makes them anew. It hands one copy from each full donor to one that has room,
as in [bug 362](bug-362-no-repair-in-a-full-pool.md). `LastSlabs.AreMadeAnewIfAnotherVolumeHasTakenThem` fails without that.

**Left.** That takes six free slabs in the whole pool. Where another volume leaves fewer, some pages stay as copies. `device/test_recoding` shows that, as an expected failure.
To drop a third copy for a while would make the room, but two losses could then take pages.

**Tried: handing on copies with fewer slabs free.** The test's pages still stayed as copies. Handing one on leaves the number of free slabs as it was, and a coded stripe needs six at once.
What is left to try is to make four stripes of copies into one coded stripe where they lie, with two new slabs. That must swap five state files at once, and was not built. No page is less safe meanwhile.

**Test.** `recoding_test.cc`, whose 48 cases all fail without the fix. The check's case held, once.
