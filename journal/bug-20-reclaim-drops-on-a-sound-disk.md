# Bug 20: a reclaim dropped last copies on a sound disk

Status: partly fixed. Found by: an outside review of b583d3d.

**Cause.** A reclaim had up to 0.8 s of writing to do in 1.6 s. The host's own containers, page-ins, stalls or busy processors
could take that time away.

**Fix.** A donor now [writes through](bug-21-acknowledged-before-saved.md), so there is nothing to write, and no page is dropped.
While a reclaim runs, the agent's threads have real-time priority. With the setting `write_behind`, slabs are saved at once
instead of after 30 s, reads of parked slabs go one at a time during a reclaim, and a stall of over 100 ms is added to the
deadline. The host's own containers still do not give way to it, so that setting keeps the bug.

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

**What remains.** An agent that may not have real-time priority can still be late, and the `reclaim` command is itself an ordinary process. With `write_behind`, `unsaved_floor` or
no disk, a reclaim can drop pages: those settings choose to acknowledge what only memory holds, and then either the page or the 2 s must go. All are off by default.

**Cost.** That of writing through. An idle agent wakes 20 times a second more. A reclaim can keep other work from a few processors for up to 1.6 s.

**Tests.** Those of bug 21, and `test_a_reclaim_goes_before_the_hosts_other_work`. The review's three cases with a busy disk or
stalls first demand that a donor has unsaved bytes, which it no longer has; with that demand taken out, they lost nothing.
The last case of `test_a_reclaim_never_waits_for_the_disk` shows the loss with `unsaved_floor`, and counts as an expected failure.

## Why no fix is possible

With those settings a donor can hold acknowledged pages that only its memory has, and a disk that cannot take them in 2 s, or none. Two cases of `test_a_reclaim_never_waits_for_the_disk` are the experiment.
In both the borrower is paused and the disk is slow; in one the other holder lives, and in the other it has crashed. The donor sees the same in both. B3 demands that it drop the pages in the first, and that loses them in the second.
Asking the other holder would not help: if that is dead, the pages still have nowhere to go.

| considered, and not built | why not |
|---|---|
| Never drop what may be a last copy | One paused borrower then keeps a diskless host's memory for an hour, where B1 and B3 both hold today. With a disk that works, `overtime_seconds` already offers that choice. |
| Wait only for a volume that says "last copy" | Any hostile borrower can say so, and delay every reclaim (X3). It does not cover the paused one. |
| Have the volume keep a copy on its own disk, or on a donor that writes through | Each page-out then waits for a disk, which is all that these settings are there to avoid. That is the default under another name. |

So no fix is left to try but to remove the three settings.
