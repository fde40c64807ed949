# Bug 1013: with a code, reads that wait for hung disks block those of other stripes

Status: open. Found by: an independent check of the fix of bug 951. ac820ce has it too. It was seen once on each, with no control.

**How it shows.** Two stripes of a 4+2 volume have each lost a donor. The first is parked on disks that hang, and a hundred reads wait for it. A read of the second, which is in memory, has no answer after 20 s.

The cause has not been looked for, and there is no test yet.
