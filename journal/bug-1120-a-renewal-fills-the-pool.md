# Bug 1120: a renewal filled a nearly full pool by itself

Status: fixed. Found by: an independent check of the fix of [bug 840](bug-840-own-dead-pages-fill-the-pool.md), which caused it.

**How it showed.** The kernel could not be swept, the pool was nearly full, there was no local disk, and a container ended. The renewal that followed filled the pool and freed nothing.
On cgroup v2 an idle job reached its parent's `memory.max` in four runs of six, and in two the renewal then stood still.

**Cause.** An area keeps its old copies until it is off, so the pages that move need room twice. A renewal took half of the areas whatever room the pool had, and learnt of the lack only when a page-out waited.

**Fix.** Before each step it asks the agent, and the donors too unless `disk_limit` leaves enough. It takes one area if there is not room for half of them.
If there is not room for one, it keeps the rule for a full pool: it begins only if those pages fit under the hard limits.

| other option | why not |
|---|---|
| Call it off when the pool is full | That was in place. The slice kept under its limit in four runs of four, but each renewal filled the pool, and left page-outs waiting. |
| Never begin without room | A pool that is full of dead pages would stay so. |

**Cost.** With no local disk, each step calls every donor once, and waits up to 2 s for silent ones. A paused agent delays each step by 2 s. One area at a time is slower on Linux 7.3.

**What is left.** The room is not reserved, is unknown while the agent is away, and is taken to be what `disk_limit` allows. A pool that fills meanwhile is [bug 460](bug-460-renewal-passed-the-limit.md).

**Tests.** `test_a_renewal_without_room_fills_neither_the_pool_nor_a_parents_limit`, and `test_a_renewal_with_room_for_one_area_goes_ahead` as its control. They replace a test that never showed the bug:
that one left the pool's room to chance, and looked only at the parent's limit.
