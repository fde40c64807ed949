# Bug 09: A harmless `MADV_DONTNEED` destroyed cold shared pages

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** Cold shared pages raised `SIGBUS` after a `MADV_DONTNEED` through a pidfd or a ring, from a child of
`vfork`, or beside threads that faulted in system calls. A new child that discarded *private* memory and exited lost
all of them.

**The cause.** `MADV_REMOVE` empties shared pages and `MADV_DONTNEED` leaves them alone, and both send the same event.
The pager looked for the calling thread to read its arguments, and gave the pages up if it found none.

## The fix

The pager no longer asks what was called. It looks at what the kernel did. A removal punches a hole in the file, and
that clears the range in every page table. So the pager keeps a private mapping of the file, never touched, and points
the entry of each page that is out at the kernel's zero page (`PunchDetector`). An entry that has gone is a page that
was removed. Each page-in looks, so it makes no difference which call, ABI, thread or process removed it, nor how the
container was started. Before it pages any shared memory, the pager checks that this kernel behaves so.

The kernel acts only after the event has been read, and the pager's own punch clears entries too. So no shared page
leaves or comes back until the caller is done. From the event to the file's lock the caller never sleeps, so the pager
waits until it has seen each thread of that memory asleep, stopping those that run, and then takes that lock. A thread
that cannot be stopped counts as done after 20 ms on a processor. A wrong byte would need
a thread to be charged that long for a few microseconds' work, and then to punch in the midst of a copy or an eviction of the same page.
That coincidence alone would do for a caller that is killed before its event has been read, since nobody waits for that one.

The mapping keeps the file alive, so the pager now has to find out for itself that no process maps it. If it were wrong,
it would lose nothing: the slots are still freed only when the kernel says that the file has gone.

## Not chosen

A seccomp filter could refer `MADV_REMOVE` to the pager. But no filter sees a ring's requests, a signal would fail the
call with `EINTR`, and it would fail with `ENOSYS` for good once `attach` had let go.

## The cost

- A page table in the pager for each 2 MiB of shared memory of which a page has been out: 0.2%.
- One look at that table for each page-in, and one more ioctl for each run that is evicted. Not measured.
- Shared memory is freed at the pager's next scan after its last mapping has gone, not at once.
- Advice on private memory no longer has the threads asked, nor stopped, for the sake of shared memory.

## Tests

These failed on the old code, and pass: the hazards `cold_shared_pages_follow_advice_by_pidfd`, `..._by_the_i386_entry`,
`..._while_other_threads_fault_in_system_calls` and `..._follow_the_advice_of_a_child_that_shares_the_memory`, and all four
of `test_shared_advice.py`. So did three that used to accept `SIGBUS` and now demand every page; the soak no longer excuses
them. `..._follow_a_removal_that_fails_half_way` and `..._are_removed_while_other_processes_read_them` guard the new design.

The review's four cases held in 10 runs of 10 each, five cases at a time on four cores. Advice through a ring passed on
Linux 6.12 with cgroup v2.
