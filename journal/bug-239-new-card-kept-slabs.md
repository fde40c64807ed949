# Bug 239: a network card that was added after the agent started kept slabs from being freed after a reboot

Status: fixed. Found by: an independent tester, in a real 6.12 guest. It was a gap in the second fix of [bug 113](bug-113-new-boot-id-is-no-proof.md).

**Cause.** The agent read the host's cards once. Its records named the old ones, so the next agent took them for another machine's.

**Fix.** It reads them once a second, and saves its borrowers' records again when they change. A card that is gone after the reboot, or has a new address, still makes the host
another, as [bug 57](bug-57-missed-release-message.md) says of a new identity.

**Cost.** That reading. Not measured.

**Test.** `test_slabs_are_freed_though_a_card_was_added_before_the_reboot` fails without the fix. The tester's case held, once.
