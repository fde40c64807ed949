# Bug 1370: waiting page-outs took the room that a repair needed

Status: fixed. Found by: an independent stress test of the core. 2642cefe and ac820ce have it.

**How it showed.** Two copies, a full pool, no local disk, and a writer that waited. A rack died, and other donors began to lend a quarter more than it had. New pages took that room as well, so
16 to 24 MiB of 96 kept one copy for good, in 6 runs of 6. One more dead donor then took up to 14 MiB. Without the writer all was whole in 1.7 s.

**Cause.** Page-outs and moves draw on the same free rows and the same donors, and a repair is paced while page-outs are not.

**Fix.** Two parts, since a volume can hold back only its own page-outs.

- Each donor keeps a tenth of its offer for pings and leases that carry the flag of a repair. Older donors ignore that flag, and older volumes see an offer that is a tenth smaller.
- When its searches see less room than its endangered pages need, a volume leases for all of them at once, and its page-outs leave that many rows free.

**Cost.** Page-outs reach local disk, or wait, when donors are 90% full. `reserve_percent = 0` gives that tenth back. In a pool that is nearly full, with no local disk, page-outs now wait for a repair.

**What is left.** A repair takes two slabs for each one lost, and the survivor's slab that it frees is outside the reserve. So against other volumes' page-outs the reserve covers the loss of
about a twentieth of the pool (computed): three racks of 60. Beyond that they compete for new room, and the pages count as degraded.

| also considered | why not |
|---|---|
| Page-outs wait whenever a repair is under way | It stops programs for 8 s or more in a pool with room for both. |
| A donor grants nothing else while a repair is asking | A repair that cannot use the room, for want of a rack, would stop every other volume for good. |
| Drains may have the reserve too | The fair share empties slabs as a drain does, and would use it up. |

**Wrong guesses.** The first version measured the donors' room only in searches for page-outs. With a writer that never pauses, the repair wants a stripe whenever the page-outs do, so no search was theirs, and the figure stayed old.
The second kept the figure while the repair used that very room up. The third leased ahead for parked copies too, and so took the memory into which they were about to return.

**Tests.** `RepairsFirst` and `device/test_repairs_first`. Each part has a case that fails without it.
