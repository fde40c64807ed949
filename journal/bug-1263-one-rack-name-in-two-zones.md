# Bug 1263: a rack's name in two zones keeps pages on local disk

Status: fixed. Found by: an independent check of clients' records against the promises. 0.1.0 has it too.

**How it shows.** Each zone numbers its racks from one. Zone a has room in r1 and r2, and zone b only in r1. Pages that lie on a's r1 and on local disk stay there for good,
though a's r2 and b's r1 would do (F8). No page is lost.

**Cause.** Racks are compared by name alone, so r1 is one rack in two zones. `Planner::pick` takes the best donor first and never goes back on that. This is enough only while each
rack lies within one zone. The best is the present holder, whose zone rules out one of the others, and whose rack the other. No document asks for racks' names to differ between zones.

**Fix.** If the best donors make no stripe, and a rack's name is in two zones, each of the others has a turn as the first. For two copies that finds a pair whenever the sample has one.
A wider stripe that needs two such changes can still be missed. To take equal names in two zones for two racks would have changed what `rack` means.

**Cost.** In such a cluster, a search that fails goes through its sample once for each donor in it.

**Test.** `device/test_rack_names_across_zones`, whose case of a shared name fails without the fix.
