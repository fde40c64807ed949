# Bug 237: many threads that discard memory beside `posix_spawn` hang

Status: open. Found by: an independent tester. It is a regression: on 233727e the tester's program ended in 13 runs of 13.

**How it shows.** Some 40 threads call `madvise(MADV_DONTNEED)`, while others spawn commands with a cold argument. The log says "stalled (held)", for seconds or for good.

**Cause.** The pager stops the children, which share the memory until their `exec`. With a stop pending they cannot sleep, and repeat their fault without end. No event can be read while a fault is queued, and no fault is served while an event is.
The fix of [bug 209](bug-209-busy-sharers-starved-all-faults.md) stops them, but not only that: by reading, so does the search for exit words.

**Tried,** one on top of the other, on a crowded machine. None ended the hangs, so none was kept.

| change | runs that outlasted a timeout of 10 to 25 s |
|---|---|
| A hold stops only those sharers that have an event queued | 2 of 8 |
| It waits only once for a spinning sharer to sleep | 3 of 10 |
| Spinning sharers are confined to one processor | 1 of 7 |
| It does not look at them again | 1 of 4 |

**Next.** Stop no child of `vfork` that is in its `exec`, in any of the places that stop sharers.

**Test.** `test_a_spawned_child_does_not_hold_up_the_events_of_threads` is expected to fail.
