# Bug 207: a repair can take over 30 s

Status: partly fixed. Found by: our own fault tests. No page was lost in any run.

**How it showed.** When a tenth of the simulated donors reclaimed at once, 4+2 took up to 56 s to be whole again. Nearly half of all stripes then have a parked member, and a repair reads and rewrites all of each.

**Cause.** That fills the racks' uplinks, so requests queue for a second or so. A repair took such a read for late after 0.5 s and asked five more donors, and sent such a write elsewhere after 1 s.
On 100 hosts it read 837 GB to repair 415, and the links carried twice what was needed.

**Fix.** A repair's reads get 2 s, and its writes 3 s. A rescue's and a program's are as before. Seconds until all was whole, one run each:

| patience of reads / writes | 4+2, 100 hosts | 4+2, 400 hosts | 3 copies, 400 hosts |
|---|---|---|---|
| 0.5 / 1 s, as it was | 31.5 | 56.0 | 19.0 |
| 0.5 / 3 s | 26.5 | | |
| 2 / 1 s | 24.0 | 37.5 | |
| 2 / 2 s | | 31.5 | |
| **2 / 3 s** | **23.0** | **25.5**; 20.0 with another seed | **16.5** |

Fewer moves in flight did not help (32.0 on 100 hosts), nor, earlier, decoding from the members in memory instead of reading the parked one (30.5).

**Cost.** A repair that meets a donor which has just hung loses up to 2 s more, or 4.5 s if that donor still talks. A lost rack with 3 copies on 400 hosts took 14.0 s.

**What remains.** On 2,400 hosts, two copies were whole after 12.5 s, on c3f75a5. Three copies and 4+2 were not run again at that size: the run outgrows 12 GB at this event, and earlier ones missed the 30 s.

**And starved processors.** The storm in which 500 borrowers lose one holder and the other reclaims is whole after 2 s. It once took 45 s on a busy machine. Beside 30 busy loops on
three cores it took about 50 s, at a steady 3 MiB/s with no pause and no warning in an agent's log, so it looks like lack of processor time and not a wait. Only a reclaim has real-time priority; a repair is not
given it, since that would take the processors from the host's own jobs for as long as it lasts.

**Tried: real-time priority for the borrowers** during that repair, given with `chrt`. It took 41 s, against 15 s without, in one run each on a shared machine, and the busy loops kept 61% of the processors instead of 76%.
The donors, which do the other half of the work, were left as they are. It was not kept.

**Tests.** `test_a_code_is_repaired_in_time_when_a_tenth_of_the_donors_reclaim` was expected to fail, and now passes. `test_a_repair_keeps_its_time_on_starved_processors` is still expected to fail, though it passed in one run on 3e744d5. Both are in `make test-long`.
