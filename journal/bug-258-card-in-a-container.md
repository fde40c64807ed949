# Bug 258: a card that had been moved into a container kept slabs from being freed after a reboot

Status: fixed. Found by: an independent tester, in a real 6.12 guest. It came with the fix of [bug 239](bug-239-new-card-kept-slabs.md).

**Cause.** The agent sees only the cards of its own network namespace, so it wrote its records again without that one. After the boot it was back, and the host passed for another.

**Fix.** The host must have all the hardware that a record names, and may have more. A record that names none [attests nothing](bug-244-clone-without-hardware.md).

**Cost.** None known.

**Test.** `test_slabs_are_freed_though_a_card_was_in_a_container_before_the_reboot`, which fails on 7fd321d. The tester's guest was not run again.
