# Bug 187: on Linux 6.12, a discard left old bytes if a `CLONE_VM` process split the mapping

Status: fixed. Found by: an independent tester, and in the second attempt at [bug 64](bug-64-discard-leaves-old-bytes.md), which has the fix, its cost and what is left for threads and processes alike.

**Cause.** The search for a discarding thread left out other processes in the same memory, and spared a process of one thread.

**Tests.** Two cases of `test_a_discard_is_whole_though_its_mapping_is_split_meanwhile`. The tester's program had 92 of 262 discards wrong on 233727e, and none of 83 afterwards.
