# Bug 1013: with a code, reads that waited for hung disks blocked those of other stripes

Status: fixed. Found by: an independent check of the fix of bug 951. ac820ce has it too.

**How it showed.** Two stripes of a 4+2 volume had each lost a donor. The first was parked on disks that hung, and a hundred reads waited for it. A read of the second, which was in memory, had no answer after 20 s.

**Cause.** There is memory for decoding 256 rows. Pages that wait for absent donors may keep only half of it, but those that waited for hung disks kept all.

**Fix.** They share that half. One that has given its row up stays within it while the disk is a second behind, so that a disk which only crawls is not asked again after each answer.

**Cost.** Up to 128 rows are asked for twice when a disk stalls.

**Test.** `LastPartsParked.OnHungDisksHoldUpNoOtherDecoding` fails without the fix.
