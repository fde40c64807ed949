# Bug 500: on cgroup v1, a thread could wait at the limit for good, though there was room

Status: fixed. Found by: the hazard `flood_by_populate`, now and then.

**Cause.** A thread for which reclaim has failed sleeps until a page of its cgroup is freed. If pages had been freed just before it fell asleep,
the adviser saw room and reclaimed nothing.

**Fix.** The adviser reclaims whenever a thread sleeps there. **Cost:** none known.

**Test.** `AdviserPolicy.WakesAThreadThatWaitsThoughThereIsRoom`.
