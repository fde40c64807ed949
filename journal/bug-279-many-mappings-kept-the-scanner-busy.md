# Bug 279: with tens of thousands of mappings, paging crawled on few cores

Status: fixed. Found by: following up a rare failure of `test_a_process_with_no_mapping_to_spare_is_paged`.

**How it showed.** That test takes 2 s alone. With three or four at once on four cores it mostly had not ended after 20 s, and once not after 120.

**Cause.** Near the limit the scanner looks through a process's mappings for new ones every 50 ms, or without a pause if room is short. With 65,000 that takes about as long itself. The scanner has real-time
priority, so it took most of a processor for good. The evictor showed pauses of 100 to 300 ms.

**Fix.** After a look that cost over 10 ms, the next waits ten times as long, unless the process's size has changed or half of the usual reserve has gone. Four at once then took 6 to 8.5 s, in eight runs.

**Cost.** In such a process, a mapping that replaces one of the same size is registered up to about a second later. One that keeps changing its size is still looked through as often as before.

**Test.** `test_many_mappings_do_not_keep_a_real_time_thread_busy`.

The first test stalled again later, which was [bug 303](bug-303-no-page-leaves-with-no-mapping-to-spare.md).
