# Bug 1030: a repair took a coded volume's last free row

Status: fixed. Found by: the test of the fix of [bug 362](bug-362-no-repair-in-a-full-pool.md), in the simulator only.

**How it showed.** In 49 of 200 seeds, a 4+2 volume in a full pool was whole again and had 64 empty cells, but its writes waited for good.

**Cause.** Page-outs leave the last free row to the `RowPacker`, but moves did not. The pages that took it emptied no row.

**Fix.** A move gets that row only if all that is left of its stripe fits. To keep it from those too would leave a stripe unfreed for its last four pages.

**Test.** `RepairInPlace` with 4+2 fails without the fix, first at seed 12.
