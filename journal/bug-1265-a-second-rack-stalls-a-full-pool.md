# Bug 1265: a second rack stalls a full pool

Status: fixed. Found by: an independent check of clients' records against the promises. 0.1.0 has it too.

**How it shows.** All donors are in one rack and have no slab free, and there is no local disk. A donor in a second rack then offers plenty. It is lent nothing, all pages stay degraded,
and page-outs wait for good, even those that had fitted in the stripes' holes (F5, F32). No page is lost. With one slab free in the first rack, all is whole within seconds.

**Cause.** With two racks known the stripes are `exposed`, and take no writes. A new stripe needs a slab in each rack. `VacancySearch` could replace one member in place, but does not look at exposed stripes.

**Fix.** When no stripe can be had, a member that shares the rack or the zone is replaced in place, by a slab in one that the stripe lacks. That also frees a slab for the ordinary repair.

**Cost.** None beyond that of any repair in place.

**Test.** `device/test_added_rack`, whose case without a spare slab fails without the fix.
