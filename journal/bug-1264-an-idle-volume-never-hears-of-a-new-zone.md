# Bug 1264: an idle volume never hears of a new zone

Status: fixed. Found by: an independent check of clients' records against the promises. 0.1.0 has it too.

**How it shows.** A cluster has one zone, and hosts of a second join its list of peers. A volume that is read but not written keeps both copies in its own zone for good, and shows
nothing as degraded or makeshift. The loss of that zone's donors then takes every page (F26). One that is filled after they have joined, or is being written, spreads within seconds.

**Cause.** Only a donor's welcome names its zone, and only a search for room calls new donors. Stripes that were placed when every peer had been heard have the best grade,
so no search is made to improve on them. `set_candidates` starts none either. It is what the fix of [bug 809](bug-809-both-copies-in-the-own-zone.md) has left.

**Fix.** While a borrower names its zone and knows too few hosts outside it, each of its volumes that holds slabs calls up to four unheard peers every 2 s.
It also calls one that it has heard, since a host can be given another zone. A search for room would not have done: at the borrow limit it asks nobody.

**Cost.** In such a cluster, a handshake every 2 s for each volume, for good. Until the new zone is heard the pages count as whole: about 2 s in a small cluster, and longer where many peers are unheard or a known one has changed.

**Test.** `device/test_added_zone`, whose cases of a zone that comes late fail without the fix.
