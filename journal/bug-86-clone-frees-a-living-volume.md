# Bug 86: booting a copy of a host's disk freed the slabs of the original's living borrowers

Status: fixed. Found by: an independent tester. It came with the fix of [bug 57](bug-57-missed-release-message.md).

**Cause.** A record from another boot was believed if the host's name and `listen` were the same, as a clone's are with `0.0.0.0`.

**Fix.** The firmware's id, the network cards' addresses, and the IP address from which the host calls the volume's donors must
be the same too. A clone that shares all of those with a running host is still taken for it; the network cannot tell them apart either.

**Cost.** A host that reboots with another address or card does not free its dead containers' slabs.

**Tests.** `test_a_clone_at_another_address_reports_no_death`, which was seen to fail with the address ignored; the older
`test_a_copy_of_this_hosts_disk_frees_nothing_at_another_address` no longer does, since the borrower's lock protects it too. The tester's clone, in namespaces, lost nothing.
