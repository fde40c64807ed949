# Bug 2250: a donor does not ask the agent of a host that is no peer and has two addresses

Status: open. Found by: an independent tester of the fix of [bug 2210](bug-2210-donors-obey-any-charter.md), whose price it is.

**How it shows.** A host only borrows, is on nobody's `peers`, and listens on another address than it calls from. A donor comes back with an old disk, and keeps the slabs of a volume of that host that has ended, until `spillway forget`. It logs that the address is not among its `peers`.

**Cause.** A donor asks whose a slab is only at a peer's address, or at the one that the volume called from. Any other would let a borrower name whom it calls.

**A fix** would have borrowers call from their agent's address. Listing the host among the donors' `peers` avoids it.

**Test.** `test_an_old_disk_keeps_no_dead_slabs_of_a_host_that_is_no_peer`, an expected failure.
