# Bug 2109: one refused write condemned a slab on local disk for good

Status: fixed. Found by: an independent check of the storage core.

**How it showed.** With full donors and less than a slab left under `disk_limit`, the disk refused writes for a second. Page-outs then waited for good, beside 24 MiB of free rows.

**Cause.** A failed write marks its slab as damaged. Only moving its pages ended that for local disk, and there was no room to move them to.

**Fix.** While there is no such room, the `StripeChecker` reads slabs on local disk too. One whose live rows are all right counts again, and takes writes. It is checked at most every 10 s, since the disk may still refuse them.

**Cost.** Beside a disk that only reads, and a full pool, each such slab is read whole every 10 s while writes wait.

**Test.** `RefusedLocalWrite.LeavesItsSlabOfUseOnceTheDiskWorksAgain`.
