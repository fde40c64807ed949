# Bug 1202: one empty donor cannot relieve a holder that reclaims or drains

Status: fixed. Found by: an independent check of the core.

**How it shows.** A volume's holders are full, it has no local disk, and one other donor is empty. After a holder has reclaimed, the volume stays degraded and
its writes wait. A drain never ends, and says that there is nowhere as safe. If that holder is killed instead, all is whole in 2 s.

**Cause.** [Repair in place](bug-362-no-repair-in-a-full-pool.md) replaces only members that are gone, silent or refused: see `is_away` in `vacancies.cc`. Those that are parked or leaving
need a whole new stripe. A drain's failed search does not even lead there, since its floor is not the lowest grade.

**Fix.** A member that is recalled, parked, torn or leaving is replaced too, one at a time, by a slab of another donor. Enough of the rest must be undamaged to copy from.
A drain's failed search leads there, and is repeated after 0.2 s while a member is being replaced.

**Cost.** Such a drain takes at least 0.2 s for each slab.

**Test.** `device/test_one_empty_donor`, whose four cases fail without the fix.
