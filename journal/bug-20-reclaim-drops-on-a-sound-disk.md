# Bug 20: a reclaim dropped last copies on a sound disk

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** A reclaim had up to 0.8 s of writing to do in 1.6 s. The host's own containers, page-ins, stalls or busy processors
could take that time away.

**Fix.** A donor now [writes through](bug-21-acknowledged-before-saved.md), so there is nothing to write, and no page is dropped.
While a reclaim runs, the agent's threads have real-time priority. With the setting `write_behind`, slabs are saved at once
instead of after 30 s, reads of parked slabs go one at a time during a reclaim, and a stall of over 100 ms is added to the
deadline. The host's own containers still do not give way to it.

**Overloaded processors.** The memory could still be late, since the agent was an ordinary process until it learned of the need: beside 32 busy loops at nice -20 on its core, a
reclaim had not ended after 5 s. Now a real-time thread lends the loop that priority for 5 ms whenever it has stood still for 0.2 s, which is enough to hear of a reclaim.
`test_overloaded_donor.py` was expected to fail, and passes unchanged. Before that change, two storms of 500 borrowers
each ran beside 24 busy loops on four cores, of a machine with a load average over 200, once for each row:

| the agent's priority in a reclaim | pages lost | the reclaims that were late: inside the agent | with the start of the command |
|---|---|---|---|
| ordinary | none | 1.7 to 10.2 s | 5.9 to 11.0 s |
| nice -20, which counts only within its session | none | 2.4 to 10.7 s | 2.6 to 22.1 s |
| real-time | none | 0.04 to 0.36 s | 2.6 to 9.4 s |

Repairs took over 30 s in all three. Real-time priority at all times was not tried: the loop polls, and serves strangers.

**What remained** was that with `write_behind`, `unsaved_floor` or no disk, a reclaim dropped what only memory held. This entry then called that
impossible to fix, since either the page or the 2 s must go.

**Last fix.** [The 2 s go](pages-before-room.md). The reclaim says that it is late, and goes on until the pages are saved or moved.
An agent that may not have real-time priority can still be late too, and the `reclaim` command is itself an ordinary process.

**Cost.** That of writing through. An idle agent wakes 20 times a second more. A reclaim can keep other work from a few processors for up to 1.6 s.

**Tests.** Those of bug 21, `test_a_reclaim_goes_before_the_hosts_other_work`, `LateReclaim.*`, `operations/test_late_reclaim.py`,
`test_a_reclaim_waits_only_for_pages_that_are_on_no_disk`, and the planted bug `unsaved_slab_dropped`.
