# Bug 2041: a reclaim or a drain just after a restart is never carried out

Status: fixed. Found by: two independent checks, of volumes and donors and of the record of clients' requests.

**How it showed.** While a restarted agent read its disk's headers, `reclaim` printed "Reclaimed 0 B" and exited with 0, and `drain` waited until its timeout. The memory stayed lent.

**Cause.** Both worked on a ledger that was still empty, and nothing looked at the slabs when they arrived.

**Fix.** Kept memory counts as lent from the start. So a reclaim waits for the slabs, parks them when they have been taken up, and says so if that is late. A drain is announced then too.

**Cost.** None. No memory is freed before the disk is known to have its copy, so such a reclaim takes as long as the headers do: one read for each slab.

**Tests.** `RestartedDonor.CarriesOutAReclaimThatCameWhileItReadItsDisk`, and the drain beside it.
