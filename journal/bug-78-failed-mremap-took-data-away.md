# Bug 78: a failed mremap had moved part of the block away

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**Cause.** The head of a block that is mapped afresh is a mapping of its own under a pager ([bug 59](bug-59-valid-calls-failed.md)). It merges with the rest only if it is
registered before anything touches it. Linux 6.17 and later move several mappings one by one, refuse at the first that is registered, and undo nothing.

**Fix.** At first the pager registered such a head once it had read of the unmapping. But reading that event lets the thread go, and the tester's program writes at once: its `mremap`
succeeded in 6 of 8 runs. Now the pager looks before every read whether an event is on its way, finds the threads that wait in `mmap(MAP_FIXED)`, and registers
their ranges first. The tester's program passed 10 runs of 10.

**What is left.** A head that is unmapped first, and mapped by a second call, raises no event at all. The pager also leaves a replacement alone while a fork, a move or
an eviction is under way, since it must then be able to tell it from the old mapping; and its own scan for new memory can touch it first. Except on Linux 6.12,
where [bug 64](bug-64-discard-leaves-old-bytes.md) has it ask anyway, it does not ask a process of more than 32 threads.

## Why no fix is possible

A program of a few lines, with a userfaultfd of its own and no pager, unmapped the head of a block, mapped and wrote it again, and grew the whole with `mremap`. On Linux 7.3 that worked on a block that was not
registered. It gave `EFAULT` on one that was, and also if the head was registered after the write: a mapping that has been written to merges with no other such. So the head must be registered between the
program's `mmap` and its first write, and the kernel reports neither. Cold pages need their mapping registered, so the only other way is to page in all of a mapping whenever a part of it is unmapped, as allocators do
all the time.

**Tried, and not kept.** Only a call with `MREMAP_FIXED` can move in part. Those were referred to the pager, which gave `EFAULT` at once for a block of several mappings. The head then stayed in its place in 3 runs of 3, and had
moved in 3 of 3 without that. But the call still failed, and any program's [`mremap` could now fail with `EINTR`](bug-98-killed-sharer.md#failing-visibly-tried-and-not-kept), as about every second signal made it. No other fix is left to try.

**Cost.** An ioctl for each fault, and a question to each thread for each event. Not timed.

**Tests.** `test_a_part_that_is_mapped_again_merges_though_it_is_written_at_once` failed 2 runs of 2 on 233727e.
In `test_open_layouts.py`, `mremap` is expected to fail after the two calls, and after a replacement whose call the pager has not seen.
