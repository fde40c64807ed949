# Bug 2255: stamps fall far behind on a saturated disk

Status: fixed. Found by: an independent tester of the fix of [bug 2002](bug-2002-old-disk-is-trusted.md), which caused it. It was never released.

**How it showed.** 300 borrowers saturated a donor's disk. After a kill, 459 MiB counted as unsaved, and a reclaim took 15 s.

**Cause.** Stamps went one at a time, each behind a full queue of saves.

**Fix.** Those that are a quarter of a second late go up to 64 at once.

**Cost.** More of such a disk's requests are stamps. What was written in the last second or two before a kill is still saved again, so on a saturated disk a reclaim just then takes about that long, and can be late.

**Test.** `Stamps.KeepUpWithManySlabsOnADiskThatIsAlwaysBusy`.
