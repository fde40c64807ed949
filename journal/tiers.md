# Tiers, and one function that decides

**The problem.** A stripe had one of 21 stored grades. Repair in place lived in placement's failure path, as five searches in a chain, with mergers, pledges and recoding beside it.
Each was added for one full pool, and several had bugs of their own (842, 1012, 1150, 1253, 1261).

**The choice.** A tier is worked out from a stripe's holders at each review. `action_for` maps the holders to one action, and is tested by table.
Copies get [a new slab for one seat](refilling-seats.md), which needs one free slab anywhere. Everything else moves pages, and in a full pool that uses the donors' reserve.
A volume uses one slab size. The record still has a grade, written so that 2642cefe can read it.

## Where it differs from [the design](donor-to-donor.md)

| the design | here | why |
|---|---|---|
| The saved tier has two holders. | On donors alone it has one more than the losses to survive. With local disk it has two. | `3` and `4+2` promise to survive two donors. With two holders, a pause followed by two losses would lose pages. `saved_copies` is the one place to change. |
| Three tiers. | The saved tier has two ranks, with and without local disk. | Otherwise pages never leave the disk in a cluster that is too small for its code. |
| A reserve of at least two slabs. | A tenth, rounded down, as before. | It matters only for offers of under twenty slabs. Those keep bug 1012. |

## What it gives up

- A code in a full pool with no reserve is not repaired, drained or coded again. Copies need one free slab, and sparse stripes are no longer merged to make it (bug 1150).
- A crowded code spreads only where a whole stripe fits.
- A volume does not follow its cluster to another slab size.

Bug 1300 stays: spreading can still take all the room outside one rack. Two holders would not end it either.

## What failed

| tried | what happened | so |
|---|---|---|
| Nothing in place of recoding but the reserve | The repair into copies took the reserve, and no coded stripe could be had again. | Such a repair leaves each donor its last slab, and stripes on the fullest donor are coded first. |
| One time to retry for each tier | Page-outs that failed every 0.2 s kept the search with the reserves from ever being made. | That search has a time of its own. |
| Upgrades last, always | At the borrow limit, the search for a way off local disk failed first, and so blocked the one that may pass the limit. | `kUpgradeForRoom`. |
| Copies may take a last slab when a code has no spare left | Half of a stripe moved, and neither half could ever be whole. | They never do. |
| Searching only below the memory tier | Two copies in a cluster of one rack are in that tier, so a second rack was never found. | A volume that knows too few racks calls a few hosts every 2 s. |
| A stripe rests after a pass that left pages behind | The next took the rest of a reserve of one slab, and neither came free. | A move in the reserve goes again at once. |
