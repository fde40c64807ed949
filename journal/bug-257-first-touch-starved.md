# Bug 257: a thread that touched a new page waited for ever while others kept paging in

Status: fixed. Found by: an independent tester.

**How it showed.** 32 or 64 threads updated random pages of a table of 300 MiB, under a limit of 128. The main thread had to touch 20 new pages before it could tell them to stop, and
never got past one of them. The log blamed eviction, which was working well. The parent of a Python pool of 60 waited over a minute for one page.

**The cause.** New memory needs a little more to be free than a page-in does, so that page-ins do not queue behind a burst of it. A transfer of many pages needs more than one of a single page.
Where single page-ins took all room as soon as it was made, free memory never rose that far.

**The fix.** When such a fault has waited in vain, one time in four it waits once more on the terms of a single page-in. If that gets room, its whole transfer is admitted.
Read-ahead, for which nobody waits, gets no such turn.

**The cost.** Such a transfer takes up to 252 KiB out of the reserve, until eviction has caught up. Page-ins have somewhat less of an advantage over a burst of new memory, which was not measured.

**Tests.** `test_fairness.py` had not ended after 90 s on 7fd321d, and passed three times, in 8 s each. The tester's main thread took 1.6 to 6.1 s, with 32, 64 and 200 workers
on a very busy machine. The pool still thrashes, and had not ended after 150 s, but no wait of its was logged as a stall.
