# Bug 2256: after a stop, a stall of the earlier disk makes its slabs gone

Status: fixed. Found by: an independent tester of the fix of [bug 2245](bug-2245-hung-earlier-disk-blocks-a-donor.md), which caused it. It was never released.

**How it showed.** `SIGTERM`, another `disk_directory`, and a start at which the old disk stalled for 5 s. The slabs there were later deleted.

**Cause.** The agent went on without that disk, though it had no records to list its slabs from. The welcome then called them gone.

**Fix.** It goes on only if it has records. Otherwise it waits, and logs how to give those slabs up.

**Cost.** Such a donor lends nothing while the old disk hangs.

**Test.** `test_an_agent_without_records_waits_for_the_disk_that_it_has_left`.
