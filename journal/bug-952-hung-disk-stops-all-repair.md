# Bug 952: one donor's hung disk stopped all of a volume's repair

Status: fixed. Found by: an independent check of the core.

**How it showed.** One donor died, and another, whose disk hung, reclaimed. No page was repaired for 635 s, not even those in a sound donor's memory.

**Cause.** The most endangered stripes come first, and their reads kept every move.

**Fix.** Stripes that wait for a [stalled disk](bug-951-hung-parked-reads-block-the-rest.md) come last. While there is other work, all but the oldest four of their moves are called off. To call off all would let two slow disks keep each other from ever being read.

**Cost.** Those reads are made again.

**Test.** `LastCopiesParked.OnAHungDiskHoldUpNoOtherRepair`. It fails without the fix.
