# Bug 71: a full btrfs lost acknowledged pages in a reclaim

Status: fixed. Found by: an independent tester.

**Cause.** On a copy-on-write file system, room that is set aside serves only the first write of a block.

**Fix.** A donor [writes through](bug-21-acknowledged-before-saved.md), so a write for which the disk has no room is refused
before it is acknowledged. The files are also marked not to be copied on write; that alone was not tested.

**Cost.** None beyond that of writing through.

**Tests.** The scenario `full_copy_on_write_disks` of `make promises`, which held in one run. In CI,
`test_a_reclaim_loses_nothing_on_full_copy_on_write_disks` fills two real btrfs disks; it failed twice of two on b583d3d.
