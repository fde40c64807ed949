# Bug 309: a record that was first written with no route never got an address

Status: fixed. Found by: an independent tester, attacking the fix of [bug 302](bug-302-restart-without-a-network-kept-slabs.md).

**How it showed.** A container first spilled while its agent was away, and that came back while the network was down. After a later reboot the record passed for another host's, and its slabs stayed.

**Cause.** A record was written again only for a new donor or a new card.

**Fix.** Once a second, a living borrower's record that lacks an address is given one if there is a route.

**Cost.** None known.

**Test.** `test_slabs_are_freed_though_their_record_was_first_written_with_no_route` fails without the fix.
