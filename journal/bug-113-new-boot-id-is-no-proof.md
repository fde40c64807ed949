# Bug 113: an agent that was shown a new boot id freed living borrowers' slabs

Status: partly fixed. Found by: an independent tester. It came with the fix of [bug 57](bug-57-missed-release-message.md).

**How it showed.** The agent's container restarted with a new boot id and an empty runtime folder. A device outside it lost every page.

**Cause.** A record from another boot was taken for proof of death. Bugs 86 and 110 were the same guess.

**First fix.** No record from another boot released anything. That was safe, but after a real reboot the slabs stayed on the donors' disks, against B5.

**Second fix.** Each borrower holds a lock in a file on the disk, which outlasts both the runtime folder and a reboot. [The volume](../docs/volume.md#when-a-borrower-goes-away)
lists what must hold before slabs are deleted. Each way to look like a reboot now meets evidence against it:

| it is really | what gives it away |
|---|---|
| a new or hidden boot id, a new namespace, an emptied runtime folder | The lock is still held, even by a paused borrower. |
| a copy of the files | The lock's file has another inode and time of creation. |
| a copy of the whole disk, on the same kernel | It is another device, and the kernel's own boot id is the same. |
| a copy of the whole disk, on another machine | Its name, firmware id, cards or address differ, or donors see it call from elsewhere. |
| a double that is alike in all of those, beside a running original | The volume speaks within 8 s. |
| a paused virtual machine, or a partition | Nobody reports a death. |

**What cannot be fixed.** Take a machine that is suspended or cut off, and boot a double with a bitwise copy of its disk and all of its identity. Every byte that
the double reads, and every packet that a donor gets, is then the same as if the first had lost power and booted. B5 demands deletion in the one history, and
B1 forbids it in the other if the first machine later resumes, so no program keeps both. Reboots are common and such doubles must be made on purpose, so the slabs are deleted.

**Cost.** That case. Each borrower keeps one more descriptor, on the file system of `disk_directory`. A witness's farewell has a new flag, within version 5;
an older donor ignores it and only parks the slabs. A drain does not wait for a living borrower that is silent and wrongly presumed dead.

**Tests.** `test_slabs_are_freed_after_a_reboot` passes again, unchanged. It and the tests of freeing in `tests/operations/test_reboots.py` fail on 233727e. The rest of that file,
`test_what_only_looks_like_a_reboot_costs_no_page` and the unit tests `PresumedDeath.*` hold the table above. `test_a_suspended_machine_outlives_its_double` shows what is left,
and is expected to fail. They model reboots on one kernel. A tester also reset a real 6.12 guest: slabs were free 7 to 8 s after its agent returned, on ext4, xfs, btrfs and overlayfs. That found bugs 238, 239 and 241.
