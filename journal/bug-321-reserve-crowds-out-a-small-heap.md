# Bug 321: a program that fitted its limit all but stood still beside memory that cannot be paged

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**How it showed.** Under a limit of 64 MiB, a program with 52 MiB of locked memory, or of a written private file mapping, and a heap of 4 MiB took 39 s or more
over what takes a second without a pager. Nothing was logged.

**The cause.** The reserve shrank only for shared memory that cannot be paged. Beside any other kind it could not be had, so each page that came in was evicted at once.
Those evictions counted as progress, so the reserve was never given up for long.

**The fix.** While the evictor is at work, `UnpageableMemory` compares what is in use with what could leave: the resident pages that the pager has records of, and
no more than the kernel says is unlocked. If the rest takes over half of the limit in four samples running, 250 ms apart, the reserve shrinks so far as to leave an eighth of the limit for the heap, but not below a quarter of what remains.
One sample below half ends that. Memory that the scanner is about to find, and that of a process whose helper is held up, does not count.

**The cost.** Such a container has less reserve against a burst: see [bug 342](bug-342-smaller-reserve-lost-bursts.md). Its first second or so is as slow as before.
A container whose limit is mostly pageable keeps its reserve, and pays for a count of its regions four times a second while pages leave, at most 1% of a processor.

**What is left.** A hot heap of over an eighth of the limit still crawls, where the reserve takes the rest. Pinned pages of a registered mapping look pageable in both counts. `VmPin` would tell, but it counts a buffer once for each ring that has it, and would take
the reserve from programs that need it. A fix left to try is to remember, for each region, the pages that refused to move, and to try them again before the reserve depends on them.
Locked memory and the other kinds are not added up exactly either: the larger bound counts.

**Tests.** `pager/test_unpageable_memory.py`: three scenes fail without the fix and pass with it, and those with pinned pages and with a larger heap are expected failures.
The tester's three cases took 1 s each afterwards, in one run each.
