# Bug 954: a busy reader starved the repair of parked pages

Status: fixed. Found by: an independent check of the core.

**How it showed.** One holder died and the other reclaimed, while a client had 128 reads in flight. The repair of 768 MiB took 45 s or more.

**Cause.** A donor started a repair's read only when no demand waited.

**Fix.** Every fourth turn goes to the other reads, in each connection and among all.

**Cost.** A program's reads of parked pages get less of a busy disk during a repair.

**Test.** `LastCopiesParked.AreRepairedThoughReadsKeepTheDiskBusy`. It fails without the fix.
