# Asking a thread what it is doing, before reading its event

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

That is still too often for `realloc` to die of. So after a surprise, a mapping that reaches into the range from
outside is taken to have grown. A failed call leaves its range split off, so to be wrong it takes a merge as well.
It also takes a call that can fail with no hole in its range: a limit that has been lowered below what is mapped
already, a reservation that is refused, or a kernel without memory. [limits.md](../docs/limits.md) lists it.

Asking only the 64 latest callers of a larger process was one more source of surprises, and has gone.

## What it turned up

- A hold restarts an `mmap` that has failed for want of memory. Once the failure itself caused the hold, that
  went round for ever.
- Waiting for every thread to stop or sleep took its whole patience each time: a thread that faults inside a
  call, with a stop pending, does neither. It retries for as long as we do not serve it. So the wait ends
  for a thread that has used 20 ms of a processor.
- A race assumes that none of its calls has returned, but a thread under a debugger cannot be held.
  `moves_under_a_debugger` made four moves in a row and read zeros. Now, where order matters, each change must
  be found in the registers of a held thread.
