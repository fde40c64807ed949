# Bug 113: an agent that was shown a new boot id freed living borrowers' slabs

Status: fixed. Found by: an independent tester. It came with the fix of [bug 57](bug-57-missed-release-message.md).

**How it showed.** The agent's container restarted with a new boot id and an empty runtime folder. A device outside it lost every page.

**Cause.** A record from another boot was taken for proof of death. Bugs 86 and 110 were the same guess.

**First fix.** No record from another boot released anything. That was safe, but after a real reboot the slabs stayed on the donors' disks, against B5.

**Second fix.** Each borrower holds a lock in a file on the disk, which outlasts both the runtime folder and a reboot. [The volume](../docs/volume.md#when-a-borrower-goes-away)
lists what must hold before slabs are freed. Each way to look like a reboot now meets evidence against it:

| it is really | what gives it away |
|---|---|
| a new or hidden boot id, a new namespace, an emptied runtime folder | The lock is still held, even by a paused borrower. |
| a copy of the files | The lock's file has another inode and time of creation. |
| a copy of the whole disk, on the same kernel | It is another device, and the kernel's own boot id is the same. |
| a copy of the whole disk, on another machine | Its name, firmware id, cards or address differ, or donors see it call from elsewhere. |
| a double that is alike in all of those, beside a running original | The volume speaks within 8 s. |
| a paused virtual machine, or a partition | Nobody reports a death. |

**Third fix.** That left a machine that is suspended or cut off while a double boots, with a bitwise copy of its disk and all of its identity. So an attested death no longer
destroys anything. The donor frees the slabs' memory, erases their headers, and counts their room as free: for leases, quotas, drains and `parked_bytes`. The bytes stay where they are, shown as `reusable_bytes`, until

- a lease finds no other room;
- the file system has less left than they take, so that its other users get the room too;
- the donor restarts; or
- a week has passed.

A volume that calls before then has its slabs back, as torn ones, and moves its pages to new ones.

**Cost.** After a real reboot the donors' file systems show that room as used for up to a week, unless somebody needs it. Each borrower keeps one more descriptor, on the file system of `disk_directory`.
A witness's farewell has a new flag, within version 5; a donor from before it only parks the slabs, and one of 7fd321d deletes them. A drain does not wait for a living borrower that is silent and wrongly presumed dead.

**Tests.** `test_slabs_are_freed_after_a_reboot` and the tests of freeing in `tests/operations/test_reboots.py` fail on 233727e. The rest of that file,
`test_what_only_looks_like_a_reboot_costs_no_page` and the unit tests `PresumedDeath.*` hold the table above. `test_a_suspended_machine_outlives_its_double` was expected to fail, and now passes.
They model reboots on one kernel. Before the third fix a tester also reset a real 6.12 guest: slabs were free 7 to 8 s after its agent returned, on ext4, xfs, btrfs and overlayfs. That found bugs 238, 239 and 241.

**Last fix.** The same double still cost pages when one of those four came first, or the donors had no disk. Nothing tells it from a reboot, so
[an attested death now deletes nothing](pages-before-room.md): the memory is freed, and the slabs stay on disk until `spillway forget`.
`AttestedDeath*`, `test_a_suspended_machine_outlives_its_double_on_donors_with_no_room_to_spare` and the planted bug `double_believed` hold that.
