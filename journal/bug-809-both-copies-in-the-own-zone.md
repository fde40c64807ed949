# Bug 809: both copies went to the borrower's own zone

Status: fixed. Found by: the scenario `zones`, which was then narrowed; and again by an independent check of the promises.

**How it showed.** Three zones had room. The donors of the borrower's zone died, it lived on, and a fifth of its reads gave `EIO`. It had shown 0 degraded.

**Cause.** Placement bounded only other zones, [on the ground](racks-and-zones.md#zones) that a borrower dies with its own.

**Fix.** The own zone is bounded too, once hosts outside it are known that could hold enough of a stripe: one for copies, and four in two zones for 4+2.
Stripes that break this count as degraded and are repaired. Only donors name zones, so a search goes on while hosts are unheard, up to 64 that have answered.
If some never answer, the stripe stays in the zone as a makeshift, and they are asked again. F26, `zones` and the judge are as they were before fe6bee2.

**Not chosen.** To take an unheard host for another zone outright, as with racks. One dead host would send a copy of every page of a one-zone cluster to local disk.

**Cost.** One copy of every page-out crosses zones. While only the own zone has room, local disk holds a copy, or else page-outs wait.

**Test.** `OwnZone` in `locality_test.cc`, and `test_so_may_the_donors_of_the_borrowers_own_zone`, which fails on ac820ce.
