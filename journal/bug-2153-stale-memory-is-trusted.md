# Bug 2153: slabs left in memory are trusted after another agent has passed them over

Status: fixed, but for a release without stamps in between. Found by: reading, and an independent tester of the operator's tools.

**How it showed.** An agent was killed. Another, started from a copy of the settings or of release 2642cefe, found the slabs only on disk, and lent them again. The usual agent then lent the old memory as current, and one death at 0 degraded lost pages.

**Cause.** Nothing told the records in memory that the disk had been used without them.

**Fix.** An agent that lends a torn slab again first counts a takeover in [its stamp](../docs/disk-format.md#which-disk-is-current). Memory whose record has fewer is dropped.

**What is open.** An earlier release writes no stamp. It takes a kill, a downgrade without the drain that the changelog asks for, a pool so full that a torn slab is checked in place, and an upgrade before any reboot.

| considered | why not |
|---|---|
| The file's time of change | A killed agent's own queued writes are later than its records too. |
| A place with an invalid label, which earlier releases erase | It would be a file and a share of `park_limit` only for old programs, and 91c9fce4, which does use the memory, erases it as well. |
| Comparing memory and disk at each start | It reads all that is lent, and does not say which is the later. |

Emptying `/run/spillway-slabs` at a downgrade avoids it.

**Cost.** One write when a torn slab is lent again.

**Tests.** `test_memory_that_another_agent_has_passed_over_is_not_believed`, whose second form is an expected failure, and `KeptSlabRecord.IsOutOfDateOnceADonorWithoutItHasLentTheSlab`.
