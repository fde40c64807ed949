# Bug 247: deleting the DaemonSet left nodes with too few peers

Status: fixed. Found by: reading.

**Cause.** The pods leave the headless service one by one. A pod that looked it up meanwhile wrote the short list and reloaded its agent, and then no pod was left to put that right.

**Fix.** A peer is dropped only after the look-ups have been without it for ten minutes. A pod that is being deleted lives for 30 s.

**Cost.** A node that has really gone stays listed for those ten minutes.

**Test.** `test_pods_that_are_being_deleted_stay_among_the_peers`, which fails without the fix. It stands in for DNS; no real cluster was tried.
