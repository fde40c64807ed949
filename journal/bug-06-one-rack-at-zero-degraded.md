# Bug 06: one rack's loss took both copies, while the status showed nothing degraded

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** With no racks in `peers` and one rack's agents down as a volume began, or with one rack
and the local disk full, both copies went to one rack and `degraded_bytes` was zero.

**Cause.** Racks were counted within one search for a stripe, which forgot hosts that refused and never saw
those that it had not drawn. The lowest grade of stripe allowed one rack on purpose. And `degraded_bytes`
looked at members one by one, never at where they were.

**Fix.** `Racks` counts for the whole volume, and takes each listed host whose rack is unknown for a rack of
its own. The lowest grade is gone. A stripe that depends on one rack, in a cluster that has enough, is
degraded, takes no writes and is repaired; that happens when racks join later.

The lowest grade is gone for repairs too. A repair into one rack gave up a copy on a rack that was only silent.

**Cost.** With one rack left and no room on local disk, page-outs and repairs wait. A cluster of one rack
whose `peers` has a dead host and no racks keeps a copy on local disk until the list is mended.
A cluster that really has too few racks for its protection shows `makeshift_bytes`, as before.

**Tests.** `tests/unit/racks_test.cc`.

**Runs.** The new tests failed on b583d3d. The review's case held 14 times of 14, and once in its form with a full disk.
