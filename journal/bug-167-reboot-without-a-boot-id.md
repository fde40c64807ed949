# Bug 167: without a boot id, a borrower that died in a reboot was listed for ever

Status: fixed. Found by: an independent tester.

**Cause.** Since the fix of [bug 133](bug-133-clone-without-a-boot-id.md) its record was neither in sight nor from an earlier boot, so nothing told of its death.

**Fix.** Its [lock on the disk](bug-113-new-boot-id-is-no-proof.md) now does, and its slabs are freed. If the reboot has also renumbered that disk, its death is presumed.

**Cost.** In that last case its slabs stay on donors' disks, as [a lost host's](bug-57-missed-release-message.md) do, though they hold up no drain.

**Tests.** `test_only_the_dead_lose_their_slabs_whatever_the_boot_id[hidden]` and `test_without_a_boot_id_a_death_on_a_renumbered_disk_holds_up_no_drain`. Both fail on 233727e.
