# Bug 263: a borrower that leased and released one slab filled its donor's disk

Status: fixed. Found by: an independent tester.

**How it showed.** The slab files took 25 times `park_limit`, and the donor stayed unfit long after the caller had stopped.

**Cause.** Both requests are answered at once, and only queue work. A released place was cleared only when the disk had nothing else to do, so each lease took a new one.

**Fix.** At most 256 places, and an eighth of the limit, wait like that. The rest are cleared in their turn. While over 64 of those are queued, an address that has released as many is granted nothing.

**Cost.** A host that has just released hundreds of slabs may be refused for a moment, and their clearing can delay writes. When 3,000 slabs went at once, a bystander's worst write took 0.8, 0.8 and 3.3 s, against 0.2, 0.2 and 1.1 before.

**Test.** `test_it_cannot_queue_work_for_the_disk_by_leasing_and_releasing`, which fails on 7fd321d. The tester's case held, once.
