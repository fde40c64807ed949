# Bug 207: a repair can take over 30 s

Status: open. Found by: our own fault tests. No page was lost in any run.

**When a tenth of the donors reclaim at once.** Seconds until all was whole, in the simulator, one run each:

| hosts | protection | |
|---|---|---|
| 400 | 3 copies | 19.0 |
| 400 | 4+2 | 56.0; it was 21.2 before donors [wrote through](bug-21-acknowledged-before-saved.md) |
| 100 | 4+2 | 31.5; 33.5 on 233727e |
| 2,400 | 4+2 | Not known: the run outgrew 12 GB at this event. A lost rack had taken 15.5 s, and one donor's reclaim 10.0. Earlier runs at this size missed the 30 s with three copies too. |

With 4+2 nearly half of all stripes then have a parked member, and a repair reads and rewrites all of each. Since donors write through they park every slab at once, so the
repair reads their disks. **Tried:** decoding those pages from the members that are in memory. Nine tenths were repaired after 20.5 s in place of 26.5, but the last only after 30.5, so it was not kept.
Presumably the racks' uplinks then set the time. Rewriting only the lost member would carry less, and is another design of the stripe.

**On starved processors.** The storm in which 500 borrowers lose one holder and the other reclaims is whole after 2 s. It once took 45 s on a busy machine. Beside 30 busy loops on
three cores it took about 50 s, at a steady 3 MiB/s with no pause and no warning in an agent's log, so it looks like lack of processor time and not a wait. Only a reclaim has real-time priority; a repair is not
given it, since that would take the processors from the host's own jobs for as long as it lasts.

**Tests.** `test_a_code_is_repaired_in_time_when_a_tenth_of_the_donors_reclaim` and `test_a_repair_keeps_its_time_on_starved_processors`, both expected to fail, in `make test-long`.
