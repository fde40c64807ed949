# Bug 1220: one spoilt page keeps a full pool degraded, though a donor is empty

Status: fixed. Found by: an independent check of the fix of [bug 1202](bug-1202-one-empty-donor-is-not-used.md).

**How it shows.** A volume's holders are full, and it has no local disk. One holder spoils a page while its slab is parked. The volume stays degraded and its writes wait,
even after another donor has been given plenty of room. If that holder is killed instead, all is whole in a second. No page is lost.

**Cause.** Repair in place replaces members that are away, parked or leaving, but not one that is lent and damaged. The `StripeChecker` mends only members that may be stale.

**Fix.** Such a member is replaced too. The old slab is kept until every live row has been checked and copied from the others.

**Test.** `device/test_damage_in_a_full_pool`, whose case of a living holder fails without the fix.
