# Bug 47, the volume: a hung local disk blocked writes for which donors had room

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** A slab on local disk always counted as answering, so a late write to it was never sent elsewhere,
and twelve of them filled the queue.

**Fix.** Such a slab counts its silence as a donor's link does. After 1 s the disk gets no new writes or
stripes, and late writes are rerouted. After 3 s the slab is silent: its stripe is degraded, and is repaired
if donors hold a copy. The first answer undoes both.

**Cost.** A timer for each slab on disk. Pages that are only on a hung disk still wait for it.

**Tests.** `HungDisk.WritesThatWaitForItGoToDonorsOnceTheyHaveRoom`.

**Runs.** The test failed on b583d3d. The review's case held 14 times of 14.
