# Bug 271: a write to shared memory hung beside a reader of sparse files in memory

Status: fixed. Found by: an independent tester. It came with the third part of the fix of [bug 27](bug-27-pipes-missed-writes.md).

**Now:** the search for such frames has been deleted, with its test. See [refusing calls](refusing-calls.md). What follows is from before that.

**How it showed.** A program only wrote to shared memory. A process outside its container read a sparse memfd through a sliding mapping. Within seconds the log said that a pipe had taken a page, and a write waited
for as long as that file lasted.

**The cause.** The pager let go of up to 512 punched pages, and then asked each frame's flags whether it had been freed. A freed frame is the next that its processor gives out, and a hole of tmpfs that has been read and unmapped has the flags of an orphan.

**The fix.**

- Under `run`, only pages that a waiting `vmsplice` names are looked at. No other can be taken unheard by a pipe.
- A frame that is charged to another cgroup than before has been freed. So nobody outside the container can cause this.
- The pager looks at each frame straight after letting go of it, with real-time priority, and first drains the processors' batches, which would free some later. Without that priority, a reader inside the container still hung a writer in 4 runs of 6. With it, none did in 6, and no frame passed for an orphan.

**What could still do it,** by reading: such a reader inside the container, under the hook or `attach`, if the pager may not have real-time priority or the kernel itself holds the page for a moment. No flag tells the two kinds of page apart. We have not been able to cause it, so it has no test.

**The cost.** Three system calls for each page that is looked at, and a millisecond or two of real-time priority for each batch; unmeasured. Under `run`, a device that pins a page just as it leaves, only to read it, misses later writes again, as it did before.

**Tests.** `test_a_neighbour_that_is_given_the_freed_frames_does_not_pass_for_a_pipe` hung twice in two runs before, and passed three times.
