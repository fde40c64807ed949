# Bug 127: the exit word of a CLONE_VM process was never cleared

Status: partly fixed. Found by: an independent tester.

**Cause.** The fix of bug 50 asks a process's threads for their exit words, but not the other processes in its memory. Such a word went cold, and
an exit waits for no pager.

**Fix.** While it evicts from a process, the pager lists those others every 100 ms, and asks each that it finds twice. The word is fetched back and stays in.
None is asked at first sight, since most are children of `vfork`.

**What is left.** A sharer that exits before it has been asked. Its further threads, its robust mutexes, and the priority-inheriting ones that it
awaits: these were not attempted.

**Cost.** One `kcmp` for each process of the container in each such listing, and one stop for each sharer; unmeasured.

**Tests.** The hazard `exit_word_of_a_sharer_is_cleared`, which failed as a scene before the fix. The tester's case held once.
`sharer_of_the_memory_holds_a_cold_robust_mutex` in `test_open_bugs.py` is expected to fail.
