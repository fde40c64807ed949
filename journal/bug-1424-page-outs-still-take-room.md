# Bug 1424: in a full pool, waiting page-outs still take room that degraded pages need

Status: open. Found by: an independent record of clients amid faults. It is what is left of [bug 1370](bug-1370-page-outs-take-the-room-for-repair.md).

The pools were full, with no local disk and writers waiting. Donors were lost and returned, reclaimed and lent again. In 6 runs of 7 some pages were still degraded 60 s after a fault, against F5, as with 2642cefe on the same seeds.
No page was lost, and every write ended once more was lent. The runs were not traced, but their figures show two ways besides [bug 1374](bug-1374-repair-strands-the-free-room.md):

- Two donors of 98 MiB reclaimed, and lent again. New pages filled their memory before the parked slabs had returned, so 72 MiB stayed parked on each.
- With 4+2 and two volumes, two donors returned empty. One volume grew from 36 to 48 MiB, while 2.3 MiB of the other's stayed degraded.

**Test.** None in the project.
