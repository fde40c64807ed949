# Bug 2220: an entry of a freed page table was followed to any address

Status: fixed. Found by: an independent check against the kernel.

**How it showed.** It was found by reading, and has not been seen.

**Cause.** The policy reads page tables under no lock. A freed one can hold anything, and the address that it seemed to give could be a device's registers. The same went for the agent's own table of descriptors as it grows, and for the sweep's clusters after a `swapoff`.

**Fix.** An entry is followed only into the `System RAM` of `/proc/iomem`. An address from either of the others is followed only if its table is still in use after it was read.

**Cost.** Two more small copies for each cluster that is swept, from Linux 6.18 on.

**Test.** `PageTablesTest.FollowsNoEntryOutOfOrdinaryMemory` and `AreaTablesTest.NoAddressInTheClustersOfAnAreaThatIsOffIsFollowed`. None shows the table of descriptors.
