# Bug 113: an agent that was shown a new boot id freed living borrowers' slabs

Status: partly fixed. Found by: an independent tester. It came with the fix of [bug 57](bug-57-missed-release-message.md).

**How it showed.** The agent's container restarted with a new boot id and an empty runtime folder. A device outside it lost every page.

**Cause.** A record from another boot was taken for proof of death. Bugs 86 and 110 were the same guess, and each
fix had only added a clue.

**Fix.** A wrong guess now destroys nothing. A death is *known* only from the borrower's own word or from the running kernel, and only
that releases slabs. Any other is *presumed*: the agent calls as a witness, which fences nothing, and the donor believes it until
the volume speaks. After 5 s of silence it parks the slabs and leaves them out of drains. It deletes them as it does any
silent volume's: when their room is needed, and not within the hour. The agent repeats its report for up to a week, since a donor forgets it in a restart.

**Cost.** After a real reboot, donors free the dead containers' memory but not their disk, so B5 is not kept in full for that death. For an hour
those slabs also count towards `host_park_limit`. A drain does not wait for a living borrower that is both silent and
wrongly presumed dead; its slabs stay on the drained host's disk. The protocol has a new role and a new flag, within version 5.

**Tests.** `test_what_only_looks_like_a_reboot_costs_no_page`, `test_a_reboot_frees_memory_and_holds_up_no_drain` and the unit tests
`PresumedDeath.*`. `test_slabs_are_freed_after_a_reboot` shows the cost, and is now expected to fail. The first fails without the fix, whether the borrower
runs or is paused. The scripts of bugs 102, 110 and 113 and both cases of bug 57 held, once each.
