# Bug 1262: quotas count kept slabs at the new size

Status: fixed. Found by: an independent check of clients' records against the promises. 0.1.0 has it too.

**How it shows.** A donor with a `volume_limit` or `host_limit` restarts with another `slab`, and keeps its slabs. With smaller ones, a volume held 37 MiB under a limit of 32 until its repair ended (F19).
With larger ones, a volume that held half its limit was lent nothing, and with no other room stayed degraded for good (F5). No page is lost.

**Cause.** `Ledger::quota_of` and `Quotas::recount` multiply the number of slabs by the present `slab`, and do not add up their sizes. `host_park_limit` is counted in the same way.

**Fix.** All three add up the slabs' own sizes.

**Cost.** A volume whose kept slabs fill its quota is lent nothing for their repair, where a smaller `slab` used to let it pass the limit.

**Test.** `device/test_quota_after_a_new_slab_size`, whose case of a larger slab fails without the fix.
