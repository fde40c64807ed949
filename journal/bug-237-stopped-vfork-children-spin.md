# Bug 237: many threads that discard memory beside `posix_spawn` hang

Status: partly fixed. Found by: an independent tester. It is a regression: on 233727e the tester's program ended in 13 runs of 13.

**How it shows.** Some 40 threads call `madvise(MADV_DONTNEED)`, while others spawn commands with a cold argument. The log says "stalled (held)", for seconds or for good.

**Cause.** The pager stops the children, which share the memory until their `exec`. With a stop pending they cannot sleep, and repeat their fault without end. No event can be read while a fault is queued, and no fault is served while an event is.
The fix of [bug 209](bug-209-busy-sharers-starved-all-faults.md) stopped them, and so did the search for exit words.

**Fix.** A hold stops only those sharers that have an event queued. A sharer that sleeps in `exec` is not asked for its exit word, since it could not answer before it has left the memory.
The tester's program then ended in 13 runs of 13, one with a stall of 2 s. It costs nothing.

**Tried in vain,** with only the first of those: not to wait for a spinning sharer to sleep, and to confine it to one processor.

**Left, by reading.** A child can enter `exec` just after the look. And all sharers are still stopped once the container has used a priority-inheriting mutex or an unusual exit word, or to evict read-only or discarded pages.

**Test.** `test_a_spawned_child_does_not_hold_up_the_events_of_threads` hung without the fix, and passed four times with it. It stays marked as expected to fail, for what is left.
