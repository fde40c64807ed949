# Bug 1150: two degraded stripes held the room for each other's repair

Status: partly fixed. Found by: an independent check of the fix of [bug 362](bug-362-no-repair-in-a-full-pool.md), once; then in five random runs of six.

**How it showed.** Two copies, three donors and no local disk. One donor came back empty and lent nothing. Writes waited for good, and an eighth of the pages or less stayed degraded, though all would have fitted on the other two.

**Cause.** Two sparse stripes had each lost a member. Each one's survivor was on the donor where the other needed a slab, and neither donor had one free.
The repair in place did not cause that: ac820ce stays degraded in the same test.

**Fix.** When there is neither a stripe nor a slab to be had, the emptier stripe's pages move into the free rows of the other, on the members that are left.
That frees a slab for the repair in place. The lost members are first recorded as damaged, in case their slabs turn up. No page has fewer copies than before.

**Cost.** While the pool is full, each failed search also compares up to 128 degraded stripes. The formats stay.

**What is left.** A donor that stays away has not said that its slabs are gone, so nothing is merged.
To merge then too was tried, and lost pages in 18 of the 36 cases of `GivesUpNoCopyThatIsOnlyOutOfReach`: the donor was only paused, and the moved pages' one holder died. F1 forbids that.

A volume cannot tell a dead donor from one that is paused or behind a firewall. So any merger that helps the first gives up a copy on the second.

**Tests.** `Merger`, of whose cases 72 fail without the fix. `test_two_sparse_stripes_make_room_for_each_others_repair` fails without it too, and its case of a dead donor is expected to fail.
The random runs then held for four minutes each.
