# Bug 295: a card that appeared while the network was down kept slabs from being freed after a reboot

Status: fixed. Found by: reading the fix of [bug 239](bug-239-new-card-kept-slabs.md).

**Cause.** When a card comes or goes, the agent saves its records again. With the network down it wrote no address into them, so they passed for another host's.
It also saved those of an earlier boot, which were waiting for the network. By reading, a clone could so have given a record its own hardware and address, and then attested the death.

**Fix.** A record keeps its last address while there is none. That of an absent borrower is saved again only if it is from this boot.

**Cost.** None known.

**Test.** `test_slabs_are_freed_though_a_card_appears_while_the_network_is_down`. Both its cases fail without the fix.
