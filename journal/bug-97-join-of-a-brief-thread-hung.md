# Bug 97: the join of a brief thread hung

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: the soak, in which the random model hung in 1 of 22 runs under load.

**Cause,** as far as a hazard could repeat it; the hung process itself was not examined. The model gives its threads stacks in its heap. A thread
that started after the pager's last look, and exited after the move, found its record out, and the kernel could not clear the word that `pthread_join` waits on.

**Fix.** That of [bug 50](bug-50-dead-owners-mutex-stayed-locked.md). Once a thread of the container has been seen with its record elsewhere than at
the top of a guarded stack, each move is made with the process stopped. A thread that is half way through its exit keeps its place on the list. None of this
needs a seccomp listener, so it holds under `attach` too.

**What is left.** The container's first such thread, if its whole life falls within one move; and a `clone` that the stop waits 2 ms for in vain.
Stopping every process from the start closes that, but [harms all programs](bug-50-dead-owners-mutex-stayed-locked.md#two-more-attempts).

**Cost.** For such containers, a ptrace stop for each batch; unmeasured.

**Tests.** The hazard `brief_threads_on_stacks_in_the_heap_can_be_joined`, also with a pager that stalls. Both fail on b583d3d.
In `test_cold_words.py`, `first_threads_on_stacks_in_the_heap_live_within_one_move` stalls the pager for 0.6 s around one move to show what is left, and is expected to fail.
