# Bug 98: a process that shared the memory was killed inside a call, and cold pages read as zeros

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**Now:** `clone` makes a sharer only with `CLONE_VFORK` or `CLONE_UNTRACED`. What is left takes one of those that calls `mremap`. See [refusing calls](refusing-calls.md). What follows is from before that.

**Cause.** `SIGKILL` withdraws an unread event, but the change stays, and with `CLONE_VM` the memory lives on in another process.

**After a discard** one page lacked its marker. A fork judged a whole mapping by its first marker, and so took it for wiped. That came with the fix of
[bug 1](bug-01-calloc-returns-old-bytes.md). Now a missing marker decides nothing about other pages: each is probed. A wiped mapping so costs an ioctl for each cold page.

**After a move** the markers are at the new address, and the map has the pages at the old one. Nothing tells the pager. A thread that is already dying never even
wakes it, and watching for deaths would miss a process that is made and killed between two scans, since `CLONE_VM` raises no event.

The first fix looked for markers before it filled in zeros, and matched them with cold pages that had no mapping. That missed a fork, a new mapping or another move
at the old address, letting go, and `MREMAP_DONTUNMAP`; and what did not fit became zeros.

**Fix.** No page is filled, with zeros or from its slot, unless its entry in the page table is what the map expects. If it is not, all of the process's markers are
held against the map. So they are at every fork, before cold pages without a mapping are forgotten, and when a move lands on cold pages. Where the scanner has seen a second process in the
memory, they also are before any change to cold pages is applied: after `MREMAP_DONTUNMAP`, the survivor's discard or unmapping of the old place would give up the slots of pages that have moved.

| cold pages without markers | unknown markers | |
|---|---|---|
| some | the same, shifted | The move is added to the events, as if it had been reported, so a child gets it right too. |
| some | others | Those are lost, and raise `SIGBUS`. |
| some | none | They were unmapped or discarded. |
| none | some | After a sharer has been seen, those are lost too. Otherwise they have outlived their slots, and are removed. Those that `MADV_FREE` leaves are [known, and not counted](bug-223-freed-markers-passed-for-a-move.md). |

**What is left.**

- A move onto other cold pages brings their old bytes back.
- So does the second case above, as zeros, if the sharer came and went between two scans, which are up to 100 ms apart.
- By reasoning, a move also goes unseen if it comes between an eviction and its markers, in a child's first 50 ms, or, for a child, if the survivor moves the same pages on during the fork.

## Why no fix is possible

Take three blocks A, B and C of markers, side by side. In one run a sharer was killed inside `mremap` of B onto A, and in another inside `munmap` of B. On Linux 7.3 the
userfaultfd had nothing to read afterwards, and the blocks' entries in `pagemap` and `smaps` were the same in both runs, byte for byte. A must give B's bytes after the first, and
its own after the second, so no pager that goes by these can be right in both. It could call A lost in both, but a kill inside `munmap` is by far the likelier, and is handled rightly now.

Keeping the memory resident while it has a sharer does not help: `CLONE_VM` raises no event, so the sharer can be gone before one page is back. Referring `mremap` to the pager would let the call of any program
[fail with `EINTR`](bug-43-priority-inheriting-mutex-aborted.md). Only an instrumented kernel tells more. Under qemu on Linux 7.3, a kprobe on `mremap_userfaultfd_complete()` recorded the killed sharer's move in that scene, with both addresses and the length.
It was not put into the pager. It would probe every move on the host, through a function and arguments that no kernel promises to keep, and the bug would stay on each host that is locked down or [refuses tracing programs](bug-444-dead-pages-beside-a-busy-survivor.md).

For the sharer that comes and goes unseen, two ways remain, and each would harm likelier programs than it helps. Under `run`, a `clone` with `CLONE_VM` alone could be referred to the pager; but a signal's handler, as for
an earlier sharer's `SIGCHLD`, would then fail it with `EINTR`, and `clone3` shows a filter no flags. Or every unknown marker could count as a lost page; but then any marker that the pager had failed to clear would be a `SIGBUS`, in a program with no sharer at all.

## Failing visibly: tried, and not kept

**Refusing the sharer's move.** Both silent cases need `MREMAP_FIXED` or `MREMAP_DONTUNMAP`, which `realloc` does not use. So only those calls were referred to the pager, which gave `EPERM` to a process that shares its parent's memory.
The tests of the unseen sharer and of the two moves then passed. That of the move onto cold pages still failed, as its scene takes a refused move for one that was made.

But a signal ends the wait for the pager's answer. A program with no sharer and nothing paged moved one mapping to and fro for 2 s, beside a timer of 100 Hz whose handler lacked `SA_RESTART`:

| in three runs, of 13,000 to 15,000 calls and 200 signals | `EINTR` from `mremap` |
|---|---|
| as it is | 0, 0, 0 |
| referred | 98, 93, 112 |

Linux never fails that call so. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` covers only the time after the call has been read: with it, a trial program still got 16, 9 and 38 such errors for 200 signals. And `attach` and the hook refer no such calls, so they would keep the bug.

**Counting every unknown marker as a lost page.** The unseen sharer's zeros became `SIGBUS`, with a message. It does nothing for the move onto cold pages, where every marker is a known one, and it has the price above.

But for that probe, on the hosts that allow one, no other attempt is left.

**Cost.** A read of `pagemap` for each run of pages that is filled in, a scan of the page table for each fork, and an ioctl for each run of cold pages that is discarded. With a sharer, also a scan for each
change to cold pages. Not timed.

**Tests.** `test_a_killed_process_may_take_its_event_along`. On 233727e it fails for a fork, another move and `MREMAP_DONTUNMAP`, and in 2 runs of 4 for a new mapping;
so does `test_pages_that_two_killed_processes_have_moved_are_right_or_lost`. The two whose old place is then cleared fail on 7fd321d. In `test_open_layouts.py`, the move onto cold pages is expected to give old bytes, the one by a sharer that is not seen zeros, and the two moves `SIGBUS`. Letting go has no test of its own.
