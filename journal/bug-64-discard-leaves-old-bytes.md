# Bug 64: on Linux 6.12, `MADV_DONTNEED` returned 0 and left old bytes

Status: partly fixed. Found by: an independent tester.

**Cause.** It is the kernel's. On registered memory the call drops the mapping lock while its event waits. If another thread splits the mapping in that
range meanwhile, as `mprotect` does, it discards only up to the split, and goes on from the old end. The pager forgot the cold pages of the whole range, but resident
ones kept their contents. Linux 7.3 does not do it. Nor does 6.12 without a userfaultfd that asks for this event: its source drops the lock for no other
reason, and the tester's program held for 3,700 rounds.

**Fix.** The pager tries this once on its own memory. If the kernel has the flaw, then before it reads an event it finds the threads that are in such a call and
stops them, and no others, at the call's end. If a page is still there, the thread makes the call again.

The first version of that search had four holes, now closed. The first two were seen under qemu, the others by reading:

- It left out processes that share the memory by `CLONE_VM`.
- It spared a thread that was alone, though another could have split the mapping and exited. Now the range must also be within one mapping.
- It could pass a thread that then queued its event ahead of the one that it found. Now those are looked at again.
- If the layout came to rest while it searched, it counted the next event as seen. Now it reads nothing until it has found a waiting thread.

The search can still miss. Reading one event wakes the threads of all, and one that has had no processor since does not show its call. With three threads that discard beside one that splits,
two that fault and a flood of signals, 1 of about 2,200 discards still left old bytes. So two things were added. A process that has needed a repeat is held whole before each event for the next minute, which
needs no search. And if an event names a range that no call was seen to, the process is held at once, in a race with that thread. With a first version of both, that load had none wrong in about 2,000, and
twice a thread was found only by the hold. The rates are too low to compare.

**What is left.**

- The pager finds that no event is on its way, and reads a fault; but between the two the fault is withdrawn, and a discard takes its place. Its thread then wins that race.
- Or it is hidden as above and wins that race, in a process that has needed no repeat for a minute; or it is another process's.
- A discard through an io_uring, or by a thread that a debugger has, cannot be repeated.

These ways to close that were judged by reading Linux 6.12, and not built:

| way | why not |
|---|---|
| Refer the call to the pager | A signal would fail it with `EINTR`, and a program that does not look would keep old bytes far more often. |
| Stop all threads before each event, in every process | It leaves the first and last case, and every `munmap` would disturb the calls of all threads. |
| Hold the mapping lock while reading | No call holds another process's lock for a time that the caller decides. |
| Have the helper empty the range first | A debugger can stop the helper, whose discard would then hit later contents. |
| Do without the event, and go by markers | Nothing copies a page in only if its marker is still there. |
| Keep a fault of the pager's own queued, since faults are read first | It takes two more threads for each process, and a wake-up for each fault. |

**Cost.** One more ioctl for each fault. On such kernels also a listing of the cgroup and up to two questions to each thread for each event, and a ptrace stop of one
thread for each discard; of all threads in those two cases, and so for each discard through an io_uring. Not timed.

**Tests.** `test_a_discard_is_whole_though_its_mapping_is_split_meanwhile`, under qemu. Its case with threads fails on b583d3d, and its two with a second process on 233727e.
`test_so_is_the_next_though_its_thread_is_not_found_in_time` fails without the hold. `test_so_is_a_discard_under_a_debugger` is expected to fail.
