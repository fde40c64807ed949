# Bug 342: beside much locked memory, bursts met the limit and calls failed

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester, attacking the fix of [bug 321](bug-321-reserve-crowds-out-a-small-heap.md), which caused it.

**How it showed.** With 88 of 128 MiB locked, on crowded cores, and a pager without real-time priority, 15 of 64 bursts met the limit, against none before. Another thread's `pipe` then failed with `ENFILE`. With that priority, none of 60 did.

**Cause.** The reserve had become a quarter of what remained, 10 MiB, though far more could be had.

**Fix.** It shrinks only so far as to leave an eighth of the limit for what can be paged: here to about 24 MiB.

**Cost.** A hot heap of over an eighth of the limit crawls again beside such memory, as it did before bug 321's fix. A failed call is worse.

**What is left.** A reserve that is smaller at all loses more races. That is [bug 49](bug-49-paused-pager-fails-calls.md), whose expected failures stand for it.

**Test.** `MemoryBudget.TheReserveShrinksNoFurtherThanItMust`. The tester's case, run side by side: 1 of 32 bursts met the limit and no call failed; without this fix 9 of 32, with failed calls in both runs; before bug 321's fix none.

**An attack on this fix.** With 100 of 128 MiB locked and a pager without real-time priority, the regression remains: 7 of 32 bursts met the limit, and `pipe` failed in 3 runs of 3.
On 32d0031 none did, and nor with real-time priority. It is kept since bug 321 stopped such programs altogether, with any priority.
