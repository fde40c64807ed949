# Bug 64: on Linux 6.12, `MADV_DONTNEED` returned 0 and left old bytes

Status: fixed, by [refusing that kernel](#the-refusal). Found by: an independent tester.

**Cause.** It is the kernel's, and still there in 6.12.124. On registered memory `madvise_dontneed_free()` drops the mapping lock while its event waits. If another thread
splits the mapping in that range meanwhile, as `mprotect` does, it discards only up to the split, and `madvise_walk_vmas()` goes on from the old end. The pager forgot the
cold pages of the whole range, but resident ones kept their contents. Linux 7.3 does not do it.

**The first fix,** since removed. The pager tries this once on its own memory. If the kernel has the flaw, then whoever may be in such a call is held before its event is read, and the discard is finished
if a page is left.

| who discards | is held by | and then |
|---|---|---|
| A thread that is seen asleep in the call, of this process or one in the same memory | a ptrace stop of that thread | calls again |
| One that only seems to run, because reading an earlier event has woken it | the same, for every thread that runs when a second event is read; another process's or a debugger's is waited for | calls again |
| One that a debugger has | a frozen, threaded cgroup of its own | has those pages overwritten with zeros |
| An io_uring's worker | a stop of the whole process | has those pages overwritten with zeros, if the submission queue shows that no request is linked to it |

A process that has needed any of this is also held whole before each event for the next minute. If an event names a range that no call was seen to, the process is held at
once, in a race with that thread.

Where pages are left and the program may have used them, neither zeros nor the pages as they are would be right, so **the process is killed with a message**. At first the pager only logged an error there, or did not look.
It also wrote its zeros over what a linked request had just read into those pages, which was a new way to lose data.

**What is left.** That kill; and before it, old bytes can be read:

- The pager finds that no event is on its way, and reads a fault; but between the two system calls the fault is withdrawn, and a discard takes its place. Its thread then wins that race.
  So may another process that only seems to run while the memory has a child of `vfork`, since waiting for those made a test ten times as slow; and such a worker, since a stop could fail its request ([bug 151](bug-151-stop-failed-ring-requests.md)).
- Under a debugger: a discard through an io_uring, and any on a host without cgroup v2, or in a cgroup that has children in use.
- By a request that is linked to such a discard in a ring, though not by the program, which is held.

In the first two, a program that undoes the split or begins an `mremap` before the pager has looked is not killed, and keeps the old bytes. And in the first, `MADV_FREE` of a range whose head has no
resident page is taken for a short discard if the program splits that range at once ([bug 339](bug-339-killed-after-a-lazy-free.md)).

## Why no fix is possible

For the second and third, by the source of 6.12.124, and by experiment: with the whole process in a ptrace stop, a read that was linked to the discard had filled its page before the pager's next step, in 2 runs of 2. An event does not name its thread, and cannot be looked at without letting that go (`userfaultfd_ctx_read()` completes it before it copies it out).
A worker shows no arguments in `/proc`, so the range is unknown until then. From there to the linked request or the completion, the worker passes no point at which ptrace or a freezer stops a thread.

For the first, **one fix is left that could work, and it was not built:** faults are read before events, so a fault of the pager's own, queued behind the program's, would keep every such read from
giving an event. It takes a thread for each process, a wake-up for each fault of every program on that kernel, and keeps the memory of a process alive as it exits. That risk seemed greater than this
race, which we had then only ever staged. A tester has since met it unstaged, in bug 339. These others were judged by reading:

| way | why not |
|---|---|
| Refer the call to the pager | A signal would fail it with `EINTR`, and a program that does not look would keep old bytes far more often. |
| Stop all threads before each read | A stop withdraws the faults that are to be read. |
| Empty the range before reading | From outside, pages can only be overwritten, which would spoil those that a pipe or a device still holds. So that is done only after a short discard. |
| Refuse `IORING_OP_MADVISE`, as on [later kernels](restricted-rings.md) | Every ring would then be made under ptrace, and none under a debugger, for the sake of this race. |
| Do without the event, and go by markers | `UFFDIO_COPY` takes a marker and an empty entry alike, so a page-in could undo a discard. |

**Cost.** One more ioctl for each fault. On such kernels also a listing of the cgroup and up to two questions to each thread for each event, a ptrace stop of one
thread for each discard, and of the running ones where events follow each other. Under a debugger, each discard of a process with several threads makes and removes a cgroup. Not timed.

**Tests.** Under qemu, in `test_cgroup_v2.py`. `test_a_discard_is_whole_though_its_mapping_is_split_meanwhile` fails on b583d3d, and
each of the four scenes of `test_so_is_one_under_a_debugger_or_by_a_ring_or_whose_thread_has_been_woken` on 7fd321d. In `test_short_discards.py`,
`test_no_process_goes_on_with_what_a_short_discard_has_left` has the linked read, which got zeros on 32d0031. The other two tests there are expected to fail, one scene for each open part but that of `vfork`, which the pager meets just as it does the first.

**Runs.** Three threads discarded beside one that split and one that spun, under `strace -f`: 86 of 340 discards left old bytes on 7fd321d, and none of 340 in two runs now, at half the rate. Killing the program or the
pager while a thread was frozen left no cgroup behind. The tester's program held. So did the hazards and the model on Linux 7.3, with the pager made to act as on 6.12.

## The refusal

Once swap was the default engine, the pager could refuse a kernel that has the flaw. `run`, `attach` and `doctor` now try a split discard on their own memory, and say what to do.
All that held threads and finished discards is gone, some 600 lines.

**Cost.** Debian 12 has no kernel on which the pager runs. Debian 13's backports of 6.18.9 and 7.3.11 pass the trial.

**Tests.** `test_short_discards.py::test_a_kernel_whose_discards_fall_short_is_refused` fails on ac820ce. All of the pager's guests now run 7.3, with every scene, and those that
excused a kill or old bytes no longer do.
