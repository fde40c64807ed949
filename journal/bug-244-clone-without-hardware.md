# Bug 244: a clone whose agent saw no hardware passed for a reboot, and cost its original's pages

Status: fixed. Found by: reading the second fix of [bug 113](bug-113-new-boot-id-is-no-proof.md).

**How it showed.** An agent in a container sees neither a firmware id nor a card. A copy of its disk on another machine, with the same name and behind the same NAT,
attested the death of a paused borrower, and the donors deleted its slabs.

**Cause.** Two empty descriptions of hardware counted as equal.

**Fix.** A death is attested only if the agent sees some hardware, the same as in the record, or if the kernel's own boot id is still that of the record. Otherwise it is presumed, which deletes nothing, and its record is left as it is:
written again with this host's hardware, it would convince the next agent (`test_a_presumed_death_is_not_attested_by_the_next_agent`).

**Cost.** After a real reboot of such a host its slabs stay on donors' disks, like those of [a host that never returns](bug-57-missed-release-message.md), though they hold up no drain.

**Test.** `test_a_clone_that_sees_no_hardware_attests_nothing`, which fails on 7fd321d. On a machine with no card, the tests of freeing now show their agent one.
