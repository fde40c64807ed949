# Bug 237: many threads that discard memory beside `posix_spawn` hang

Status: fixed. Found by: an independent tester. It was a regression: on 233727e the tester's program ended in 13 runs of 13.

**How it showed.** Some 40 threads call `madvise(MADV_DONTNEED)`, while others spawn commands with a cold argument. The log says "stalled (held)", for seconds or for good.

**Cause.** The children share the memory until their `exec`. With a stop pending they cannot sleep, and repeat their fault without end. No event can be read while a fault is queued, and no fault is served while an event is.
The pager [copes with that](stalls.md) in a process's own threads, but did not in its sharers: it did not confine them to one processor, and before every read it waited 30 ms for each to fall asleep, by when all had faulted again.
The fix of [bug 209](bug-209-busy-sharers-starved-all-faults.md) and the search for exit words brought that out, by stopping such children. A signal does the same without any stop.

**Fix.** First, fewer children were stopped: a hold stops only sharers that have an event queued, and one that sleeps in `exec` is not asked for its exit word. But other stops are needed, so now
events can be read whatever makes a sharer repeat its fault:

- Sharers are confined like the process's own threads.
- After a repeated fault the next read follows at once, with no look at the threads.
- The look waits for all threads together, and only once in a hold for one that never leaves the kernel.

**Tried and dropped.** Putting the reading thread on the same processor cut the faults read to a tenth with 100 such children, but the program was no faster.

**Cost.** Such a program is still slow. On four cores, the longest `madvise` took 0.2 to 0.8 s with 8 to 32 children at a time that all get a signal, and 1.1 s with 100.

**Tests.** `test_a_spawned_child_does_not_hold_up_the_events_of_threads` hung without the first part, and `test_nor_do_children_that_flood_the_queue_with_faults` without the second. That one uses a signal:
children that were stopped for a priority-inheriting mutex or for read-only pages did not make the old code hang in our runs.
Both scenes also ended on 6.12, in one run each.
