# Bug 1373: the fair share leaves a volume degraded, with no fault at all

Status: partly fixed. Found by: an independent stress test of the core.

**How it shows.** A volume with no local disk has filled the pool, and a second begins to write. Donors park some of the first one's slabs to make room, and those count as degraded until there is room again. No copy is gone.

**What has changed.** Parked slabs may return into [the reserve](bug-1370-page-outs-take-the-room-for-repair.md). With 56 MiB stored and 8 MiB more from the second volume, the first was whole after 10 s, in one run.

**What is left.** That uses the reserve up, and a second volume that takes more than the reserve should leave the first degraded as before. That was not run, and there is no test.
