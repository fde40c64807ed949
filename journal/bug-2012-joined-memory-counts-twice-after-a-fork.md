# Bug 2012: after a fork, joined memory counted twice

Status: fixed. Found by: an independent check after public reports.

**How it showed.** A store at 69% of its limit had all its regions joined. After one fork it grew to its margin, and was paged.

**Cause.** The policy joined busy regions from 40% of the limit on, and idle ones ahead of their leaving. A huge page stays charged whole while its parts are copied or freed, and counts whole when a part is pinned. [Bugs 1423](bug-1423-freed-parts-of-huge-pages.md) and [2014](bug-2014-joins-make-io-uring-refuse-buffers.md) have the same cause.

**Fix.** Both kinds of join are deleted, since keeping them to paged containers would have left those with all three bugs. A region is joined only as it leaves a container that does not fit. If it stays, or is used before the kernel frees it, it is split at the next look.

**Cost.** A busy region has 512 accessed bits again, and no gain in the TLB. [Without such joins](policy.md) H2 took 31.7 s in place of 29.2, and DuckDB 27.0 in place of 26.3, in single runs. The first page-outs of a container are small pages.

**Test.** `EvictionTest.RegionsThatStayAreNeverJoined` and `AJoinedRegionThatHasNotLeftIsSplit`, and in `swap/test_policy_rules` `a_page_that_comes_back_is_split`.
