# Asking a thread what it is doing, before reading its event

*[Markers in the page table](bug-01-calloc-returns-old-bytes.md) have since replaced all of this.*

Reading an event lets its thread go on, so whatever we look at afterwards may be the work of its next call.
Two families of wrong pages came from that:

- An unmapping had failed, and the thread moved or merged the range before we looked: zeros.
- The doorbell rang after a discard was read, and we had to judge whether the discard or the fork came first.
  We believed the discard if the layout had already been "changing". But it also seems so while a fork is
  failing, and until the last event's thread has had a processor.

With the pager stalled at the right moment, `fail_to_map_then_move`, `fail_to_map_then_merge`,
`fail_to_map_beside_new_mappings` and `discard_overtakes_fork` each read zeros in place of their pages.

| way | why not |
|---|---|
| Hold the process before every event | It wakes every thread twice for each `munmap` and `madvise`. |
| Mark each cold page in the page table, and believe the marks | One more call for each run evicted, and it is refused just when an event is pending. |
| Tell from `poll` and `fdinfo` that an event is queued | A fault can come and go between any two looks. It does not say what the event is, either. |
| Find the waiting thread by its `wchan` | A thread that the scheduler has yet to dequeue has none. Yielding until it had took 0.5 to 1.2 ms an event on two crowded cores. |
| Read `/proc/TID/syscall` of each thread | (chosen) |

That file waits for a thread that is falling asleep, and gives the call with its arguments. In a test program
that does nothing but discard, it took 1.1 to 2.8 µs, idle or crowded, and missed none of 360,000 events.

The price is about 2 µs for each thread of the process, at each event. The median `munmap` of one page, under
a limit that keeps half of the memory out, on a busy machine:

| idle threads | 0 | 8 | 64 | 500 |
|---|---|---|---|---|
| before, µs | 78 | 70 | 73 | 57 |
| after, µs | 79 | 81 | 206 | 742 |

A fault pays nothing, unless an event is on its way.

## What that proves

A thread that is seen in a call stays in it until we read its event, however long we take.

- **A discard** that was seen before the doorbell was found silent began before any fork that is yet to ring
  had finished copying. The child has all that the thread wrote before the call, so zeros are right for it.
- **An unmapping** is looked at before it is read. If nothing in its range is registered, it has happened,
  and before any such fork. That is nearly every one.
- **If something is,** or cold memory is being moved, the process is held first. The thread then stops at the
  end of its call, and its registers say whether that failed. If it did, a page in memory shows that the
  mappings were put back; without one, the cold pages are lost.

The reader no longer needs real-time priority, and registering needs no special case.

## Surprises

An event that no call accounts for proves nothing, and a child loses its pages wherever the answer would matter.
We thought that rare, and lost the pages of an unmapping too if the range was registered again. Then a program of
8 or 12 threads that called `realloc`, `malloc_trim` and `fork` got `SIGBUS` within 20 s, in three runs of twelve.
Counting showed that surprises were common:

| | discards that were a surprise |
|---|---|
| An event is taken to be next if `poll` sees a message and `fdinfo` no fault | 1.6% |
| Nothing is read until a thread is found waiting, and the busy threads have been asked again | 0.2% |
| All the events that were foreseen are read at once | 0.03% |

A thread that faults inside a call while a stop is pending raises and withdraws its fault without end, which
deceived the first. And `userfaultfd_event_complete` wakes *every* thread that waits for an event, so after
each read the others are running until they have had a processor.

That is still too often for `realloc` to die of. So for a while, after a surprise, a mapping that reached into the
range from outside was taken to have grown. A failed call followed by a merge looks the same, and gave zeros.

Asking only the 64 latest callers of a larger process was one more source of surprises, and has gone.

## Never guessing

That guess has gone. In its place, the layout is looked at as well as the threads: an unmapping that is queued has
happened, so its cold pages lie in no registered mapping until we read it, whether or not we found its thread.
If no call accounts for such pages, the process is held first. After a surprise, pages that were not seen vacant
are lost.

`threads_reallocate_trim_and_fork`, on two and four cores without real-time priority, showed what was left. Each
row adds to the one before:

| | unmappings of cold pages that were a surprise | runs that got `SIGBUS` |
|---|---|---|
| Look at 16 mappings, or all if events overlap | 17 | 6 of 150 |
| Keep what was seen, and look again straight after a surprise | 12 | 2 of 200 |
| Look at all mappings if there are several threads | 14 | 0 of 250 |
| Read no faults ahead of a hold while such an unmapping waits; ask again if we were preempted before a read | 1, and that under a hold | 0 of 400 |

We had blamed missed threads. Most surprises in fact came from reading the waiting faults before a hold: one was
withdrawn, and an event came in its place.

Thinking it through also found a second way to zeros. The range of a *failed* call is vacant too, if a thread that
we see only as running has just moved it. So an unmapping of cold pages now holds the process unless every other
thread is seen asleep. That is the one real price. The median `munmap` of one cold page, one run each:

| other threads | none | 8 asleep | 3 running |
|---|---|---|---|
| before, µs | 68 | 86 | 89 |
| after, µs | 65 | 105 | 893 |

A marker in the page table for each cold page would leave no doubt at all, but costs a call for each run evicted.

## What it turned up

- A hold restarts an `mmap` that has failed for want of memory. Once the failure itself caused the hold, that
  went round for ever.
- Waiting for every thread to stop or sleep took its whole patience each time: a thread that faults inside a
  call, with a stop pending, does neither. It retries for as long as we do not serve it. So the wait ends
  for a thread that has used 20 ms of a processor.
- A race assumes that none of its calls has returned, but a thread under a debugger cannot be held.
  `moves_under_a_debugger` made four moves in a row and read zeros. Now, where order matters, each change must
  be found in the registers of a held thread.
