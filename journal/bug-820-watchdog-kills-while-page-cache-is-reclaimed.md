# Bug 820: the watchdog killed while the kernel was recycling page cache

Status: fixed. Found by: an independent check of the swap server.

**How it showed.** Four programs read large files on a nearly full host, where nobody was paged. After 3 s the largest process was killed.

**Cause.** A stalled allocation counted as want of memory, but only pages that went to or from the device counted as progress. The rule for floods
had the same mistake, and could also kill when no allocation had stalled at all.

**Fix.** Both rules now need the host's own reclaim to be failing: sixteen stalls, which ask for 2 MiB, with under 512 KiB in `pgsteal_kswapd` and
`pgsteal_direct`. A kill is made only at a reading that shows a new stall. Counters that were overdue used to pass for stalls, though their
reader might only have been waiting for some lock in its survey of processes. They now have a thread of their own, and mean nothing when they are old.

**Tried in vain:** that one measure for floods too. Under a flood page-outs crawl, and reclaimers wait in the device and so stall only a few times a second.
Two of six guests had not ended after four minutes. So beside a flood, while page-outs wait, reclaim must free 8 MiB in half a second of stalls.
Nor need the host be exhausted throughout: on 6.1 it hovered around that mark, and one slow guest crawled until its time was up.

**Cost.** A flood is killed later, after the host has paged out what it could. A host that thrashes its page cache is left to the kernel, as it is without swap.

**Tests.** `ShortagePolicyTest.ReclaimThatNeedsNoPageOutIsProgress`, and `page_cache_is_recycled` in `tests/swap/wrong_kills.sh`. Two unit tests demanded a
kill with no stall, which is the bug: `PageOutsFailAfterAKill...` now has stalls, and `AFloodIsKilledAsSoonAsReclaimFailsAndNotBefore` replaces the flood's.
