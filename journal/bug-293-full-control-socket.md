# Bug 293: slabs were never freed if their borrower died while its agent was stalled

Status: fixed. Found by: an independent tester, by reading the fix of [bug 282](bug-282-unread-enrolment.md).

**Cause.** An agent that does not read lets a borrower's socket fill, after some 270 messages. The names of new donors then wait in the borrower, and die with it. The agent told only the donors that it knew.

**Fix.** If the agent has ever found 4 KiB waiting from a borrower, it tells every peer of that one's death, as it does for a borrower that it has inherited.

**Cost.** Those messages. A borrower with some 200 donors always sets it off. A donor that is no longer a peer is not told.

**Test.** `test_slabs_are_freed_though_a_stalled_agents_socket_had_no_room_for_their_donors`, which fails without the fix. It fills the socket itself; no pager was seen to do so.
