# Bug 2007: a gathered slab's memory is freed before the disk knows where its pages lie

Status: fixed. Found by: an independent check of volumes and donors.

**How it showed.** With `unsaved_limit` and a slow disk, both holders reclaimed and were then killed or stopped. Over half of the reads failed afterwards.

**Cause.** The header with the map of slots was only queued when the memory was freed.

**Fix.** The map is written with each [stamp](bug-2002-old-disk-is-trusted.md). A gathered slab leaves memory, and an agent stops for good, only once it has one for all its saves.

**Cost.** Parking a gathered slab waits for one more write.

**Tests.** `RestartedDonor.FindsTheGatheredPagesOfASlabThatHasJustLeftMemory`, and `DiskStamp.ComesBackWithThePlacesOfGatheredPages` on a real disk.
