# Bug 302: an agent's restart while the network was down kept slabs from being freed after a later reboot

Status: fixed. Found by: an independent tester, who attacked the fix of bug 295 and proposed this one.

**Cause.** A living borrower that returns to a new agent gets a new record. With the network down that had no address, so after a reboot it passed for another host's.

**Fix.** The new record takes the address of the old one, if it has none.

**Cost.** None known.

**Test.** `test_slabs_are_freed_though_the_agent_restarted_while_the_network_was_down` fails without the fix.
