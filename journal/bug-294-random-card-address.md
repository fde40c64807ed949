# Bug 294: a card with a random address kept slabs from being freed after a reboot

Status: fixed. Found by: an independent tester, by reading the fix of [bug 258](bug-258-card-in-a-container.md).

**Cause.** A card that has no address of its own, such as many a virtual function, gets a new one at each boot. So the host passed for another.

**Fix.** A card whose address the kernel drew at random (`addr_assign_type` 1) is no part of a host's identity. It could never tell a clone from a reboot.
A program that sets a new address at each boot still makes the host another, as [bug 57](bug-57-missed-release-message.md) says of a new identity.

**Cost.** A double that differs only in such an address now passes for a reboot, as any perfect one does ([bug 113](bug-113-new-boot-id-is-no-proof.md)). It was told apart before only because every reboot was taken for a double.
The fix also caused [bug 307](bug-307-older-record-names-a-random-card.md).

**Test.** `test_slabs_are_freed_though_a_card_gets_a_random_address_at_each_boot`, which fails without the fix. Its cards are imitations.
