# Bug 1120: a renewal fills a nearly full pool by itself

Status: open. Found by: an independent check of the fix of [bug 840](bug-840-own-dead-pages-fill-the-pool.md), which caused it.

**How it shows.** The kernel cannot be swept, the pool is nearly full, there is no local disk, and a container ends. The renewal that follows takes an idle job past its limit.
On cgroup v2 the job reached its parent's `memory.max` in four runs of six. In two, the renewal then stood still for as long as it was watched, which was 27 s.
Nothing was seen to be killed. On v1, in one run, a job with a limit of 16 MiB passed 81. Before that fix the renewal was called off, and the job on v2 peaked at 13.4 MiB.

**Cause.** By reading: an area keeps its old copies until it is off, so the pages that move need room twice. `choose_width` takes half of the areas whatever room the pool has.
Once that is full, the returning pages cannot leave, reads are no longer held back, and the agent lets a renewal under way go on.

**Tried.** On v2, calling the renewal off when the pool is full and its pages would not fit a limit. That is in place since those runs, and is not shown to help.

**Not tried.** Taking one area, or not beginning, when the pool lacks room for the pages that move. A renewal learns of the pool's room only when a page-out waits.

**Test.** `swap/test_crowded_renewal` plays the scene, and excuses only the parent's reaching its limit. It has not shown the bug yet: it passed eight runs of eight.
In the five whose logs were read, the renewal had neither filled the pool nor ended in the 40 s watched, so they prove no fix. It began with 65 MiB stored, and in the runs that showed the bug with over 80.
No test shows the standstill, or v1.
