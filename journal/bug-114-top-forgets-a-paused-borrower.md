# Bug 114: `top` forgot an unlisted host's borrower once that was paused past its lease

Status: fixed. Found by: an independent tester, attacking the fix of bug 66.

**How it showed.** `top --cluster` showed every host answering and nothing degraded, even after each donor had come back with an
empty disk. A rolling restart that replaced disks lost all of that borrower's pages.

**Cause.** The fix of [bug 66](bug-66-top-misses-a-borrower.md) left out tenants that were silent and wholly parked, and a
restarted donor did not know their hosts.

**Fix.** Every tenant counts, and a slab's label on disk names the host.

**Cost.** The slabs of a host that is gone for good count as degraded until they are removed.

**Test.** The paused case of `test_it_never_calls_a_cluster_whole_without_having_asked_each_borrower` in `tests/operations/test_top.py`.
