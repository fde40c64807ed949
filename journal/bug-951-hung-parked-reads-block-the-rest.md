# Bug 951: reads that waited for a donor's hung disk blocked all others

Status: fixed. Found by: an independent check of the core.

**How it showed.** 64 reads waited for last copies that were parked on hung disks. No other page could be read, even from a sound donor's memory.

**Cause.** Such a donor answers pings, so its reads did not count as [stranded](bug-81-waiting-reads-block-the-rest.md), and kept every place.

**Fix.** They give up their places once that disk has owed a read, and ended none, for a second. They still wait, and none fails.

**Cost.** More reads may queue at a disk that is merely that slow.

**Test.** `LastCopiesParked.OnAHungDiskHoldUpNoOtherRead`. It fails without the fix.
