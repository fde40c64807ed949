# Faults that never ended

Two programs hung with nothing in the log and a status of "protected".

## A private mapping of `/dev/zero`

The kernel treats it as anonymous, lets it be registered, and lets `UFFDIO_MOVE` take its pages. So the pager
paged it. But `UFFDIO_COPY` checks the offset against the size of the mapping's file, which is zero, and
fails with `EFAULT`. The pager took any such error for a passing lack of memory, and woke the thread to fault
again, for ever.

Such a mapping now stays resident. Paging it would need a second way in, through the helper, for a way of
allocating that `MAP_ANONYMOUS` replaced long ago. One can still be registered by accident, if it appears in
a hole of a range that is being registered. The stall monitor unregisters it when a fault on it is refused.

## Five hundred threads asleep on cold stacks

Each filled 620 KiB of its stack, slept a second and checked it, under 256 MiB on eight cores. Most threads
were left in a ptrace stop, so the brake was the first suspect. `perf` showed the rest running flat out in
`nanosleep`. The stop had interrupted it, and it was writing the time left to a cold stack page. With a stop
or a signal pending, `handle_userfault` does not sleep: it queues the fault, withdraws it and is called again.

The pager read until the queue was empty, holding the address space's lock. With eight cores raising faults
it never was, so no page went in or out, and the brake stayed on. On two cores the reader kept up.

The kernel hands faults over oldest first. So when one comes a second time, all that were there at the start
have been read, and the reader now stops there. The inbox holds each fault once. The job went from not ending
to 2.0 to 2.5 s in eight runs. A plain signal does the same harm, which is how the test provokes it.

That was half of it. On crowded cores the same job still stood in 3 runs of 44, now with the stall in its log. Some
threads had ended, and glibc had discarded their stacks. The kernel hands over such an event only while no fault is queued,
and takes no page while one is unread, so the spinning threads kept out the very event that kept them waiting. Nothing lets a
reader ask for events first, and nothing puts those threads to sleep. But on one processor they are slower than the reader. So
after a thousand faults in one stretch of reading, `SpinningThreads` confines those that repeat to one processor until the
stretch ends. A hazard that had not ended after 8 s in five runs of five then took 1.0 to 1.7 s, and the
job ended within 8 s in each of 150 runs.

## Asleep at the limit, beside page cache

The new report showed a third while a lowered limit was being tested: "held until there is room", for a minute. On cgroup v1
the job had reached its limit before it was adopted, while 1 MiB of its page cache was in use by a read. The kernel put a thread
to sleep until memory should be freed, and such a thread cannot be stopped, so adoption timed out again and again. The pager
lends memory to end just that, but it counted the cache as room and saw no need. It now believes the kernel's `under_oom`.

## Seeing the next one

The first two were retries that nothing counted. Three ways to notice them:

| | |
|---|---|
| A list of open faults, kept by the fault path | Costs a lock on every fault, and misses faults that are never read, as in the second case. |
| Only the kernel's view: `wchan`, and the thread's count of completed faults | Needs nothing of the pager. But it gives no reason, a spinning thread has no `wchan`, and `MAP_POPULATE` completes faults without counting them. |
| That, and a few plain stores for each fault that say how far it got | Chosen. |

Threads are looked at only in a process whose userfaultfd has a waiter. The monitor ends no wait for a donor
or for room, since those end well when the donor returns or the operator acts. It kills only where the
kernel's error cannot change. `SIGBUS` would be gentler, but `UFFDIO_POISON` makes the same check of the
file's size, and a signal that can be caught does not end a fault inside a system call.
