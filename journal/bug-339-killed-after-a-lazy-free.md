# Bug 339: on Linux 6.12, a correct program was killed after `MADV_FREE` and `mprotect`

Status: fixed, since the pager [refuses that kernel](bug-64-discard-leaves-old-bytes.md#the-refusal), and the code that killed is gone. Found by: an independent tester, attacking the fix of [bug 64](bug-64-discard-leaves-old-bytes.md), which caused it.

**How it showed.** One thread freed four pages with `MADV_FREE`, and then made the first `PROT_NONE`, while others faulted under thousands of signals a second. The pager killed the process for old bytes in 1 of 8 runs of 110 s on a crowded host, and in 1 of 6 shorter ones.

**Cause.** The pager reads an event in place of a withdrawn fault, and so has not seen its call. An event does not give its advice. A range that is empty up to a split and not beyond it is what a short `MADV_DONTNEED` leaves, and what this leaves too.

**Why the kill stays.** Without it, a program whose `MADV_DONTNEED` fell short would go on with old bytes in silence, which is worse.

**Left to try.** Neither was built. The fix for missed events that bug 64 describes would end this too. Or `/proc/kpageflags` could show whether the pages that are left have been freed lazily; but the kernel marks them in batches, and an earlier `MADV_FREE` may have done so.

**Test.** `test_no_process_is_killed_for_what_it_has_freed_lazily` in `tests/pager/test_short_discards.py` is expected to fail. Its scene hides the call from the pager, and was killed in 3 runs of 3.
