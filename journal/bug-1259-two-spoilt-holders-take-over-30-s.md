# Bug 1259: with two spoilt holders, a full pool took over 30 s to repair

Status: fixed. Found by: an independent check of the fix of [bug 1220](bug-1220-a-damaged-member-is-not-replaced.md).

**How it showed.** Two or three holders had each spoilt a page, in different rows. One other donor had room, and there was no local disk. In 4 random runs of 40, protection was whole after 31 to 33 s (F5). No page was lost.

**Cause.** The second member needs the slab that the first has left free. A donor that had spoilt a page got no new slab for 30 s, though the documents say 20.

**Fix.** It is 20 s, as for its other faults. The repair then takes 21 s.

**Cost.** Such a donor is tried again 10 s sooner. Where it has the only room, those 20 s are still spent degraded.

**Test.** `device/test_two_spoilt_holders` fails without the fix.
