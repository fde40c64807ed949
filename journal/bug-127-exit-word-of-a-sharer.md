# Bug 127: the exit word of a CLONE_VM process was never cleared

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**Cause.** The fix of [bug 50](bug-50-dead-owners-mutex-stayed-locked.md) looked at a process's threads, but not at the other processes in its memory. Such a word went cold, and
an exit waits for no pager.

**Fix.** The threads of those sharers now count as the process's own, for exit words, records, robust mutexes and awaited ones. While it evicts from a process, the pager
lists its sharers every 100 ms, and once more after the last eviction. None is asked at first sight, since most are children of `vfork`. But once one has had
such a word, all are listed, stopped and asked before each move.

The new test also found that two sharers, asked at the same moment, wrote their answers to one place, so that one could be given the other's word. They now take turns.

**What is left.** The container's first such sharer, if it exits before it has been asked, which takes up to 200 ms. And words in anonymous shared memory are
known only of the sharers that were listed while private pages left.
We tried stopping and asking all sharers for every batch from the start. The test below still failed: its word is cold when `clone` names it, for which
[no fix is possible](bug-50-dead-owners-mutex-stayed-locked.md#why-no-fix-is-possible-for-a-word-that-is-cold-when-clone-names-it).

**Cost.** One `kcmp` for each process of the container in each listing, and one stop for each sharer; after the first such word, both for each batch. Unmeasured.

**Tests.** The hazards `exit_word_of_a_sharer_is_cleared`, `sharer_of_the_memory_holds_a_cold_robust_mutex`, `a_wait_of_a_sharer_for_a_priority_inheriting_mutex_outlasts_evictions`,
`exit_word_of_a_sharer_that_starts_as_paging_ends_is_cleared` and `exit_words_of_brief_sharers_are_cleared`. The last four failed on 233727e, the third of them in 4 of 5 runs.
The last now passed 70 times on crowded cores. `first_sharer_exits_at_once` and `sharer_has_its_exit_word_in_shared_memory` in `test_cold_words.py` show what is left, and are expected to fail.
