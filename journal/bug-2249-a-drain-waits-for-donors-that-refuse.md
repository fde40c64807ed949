# Bug 2249: a drain never ended beside donors whose disks were full

Status: fixed. Found by: an independent check of the fix of [bug 1722](bug-1722-a-drain-took-local-disk.md), which had caused it. No release has it.

**How it showed.** The only spare donors offered memory, and refused each lease for want of disk. The drain moved nothing, though the borrower's own disk was empty.

**Cause.** A search that had been offered room counted as one that had found enough donors, before any lease was granted. So the shortage never seemed to last.
The reverse was wrong too: an heir's copy did not end a shortage, so the next drain took local disk at its first failed search.

**Fix.** Only a stripe that has been leased from donors alone, or a finished refill, ends a shortage. It costs nothing.

**Test.** Two more in `device/test_drain_beside_a_late_donor`, one for each half.
