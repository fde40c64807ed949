# Bug 98: a process that shared the memory was killed inside a call, and cold pages read as zeros

Status: partly fixed. Found by: an independent tester.

**Cause.** `SIGKILL` withdraws an unread event, but the change stays, and with `CLONE_VM` the memory lives on in another process.

**After a discard** one page lacked its marker. A fork judged a whole mapping by its first marker, and so took it for wiped. That came with the fix of
[bug 1](bug-01-calloc-returns-old-bytes.md). Now a missing marker decides nothing about other pages: each is probed. A wiped mapping so costs an ioctl for each cold page.

**After a move** the markers are at the new address, and the map has the pages at the old one. Nothing tells the pager. A thread that is already dying never even
wakes it, and watching for deaths would miss a process that is made and killed between two scans, since `CLONE_VM` raises no event.

The first fix looked for markers before it filled in zeros, and matched them with cold pages that had no mapping. That missed a fork, a new mapping or another move
at the old address, letting go, and `MREMAP_DONTUNMAP`; and what did not fit became zeros.

**Fix.** No page is filled, with zeros or from its slot, unless its entry in the page table is what the map expects. If it is not, all of the process's markers are
held against the map. So they are at every fork, before cold pages without a mapping are forgotten, and when a move lands on cold pages.

| cold pages without markers | unknown markers | |
|---|---|---|
| some | the same, shifted | The move is added to the events, as if it had been reported, so a child gets it right too. |
| some | others | Those are lost, and raise `SIGBUS`. |
| some | none | They were unmapped or discarded. |
| none | some | They have outlived their slots, and are removed. Those that `MADV_FREE` leaves are [known, and not counted](bug-223-freed-markers-passed-for-a-move.md). |

**What is left.** A marker does not say whose it is, so a move onto other cold pages leaves nothing to see there, and their old bytes come back. Its source looks
as if it had been unmapped. After `MREMAP_DONTUNMAP`, a survivor that discards or unmaps the old place first leaves only markers that seem to have outlived their slots.
By reasoning, a move also goes unseen if it comes between an eviction and its markers, in a child's first 50 ms, or, for a child, if the survivor moves the same pages on during the fork.
Referring `mremap` to the pager would close all that, but let the call of any program [fail with `EINTR`](bug-43-priority-inheriting-mutex-aborted.md).

**Cost.** A read of `pagemap` for each run of pages that is filled in, a scan of the page table for each fork, and an ioctl for each run of cold pages that is discarded. Not timed.

**Tests.** `test_a_killed_process_may_take_its_event_along`. On 233727e it fails for a fork, another move and `MREMAP_DONTUNMAP`, and in 2 runs of 4 for a new mapping;
so does `test_pages_that_two_killed_processes_have_moved_are_right_or_lost`. The move onto cold pages is expected to fail. Letting go has no test of its own.
