# Bug 184: two threads that moved cold pages got each other's

Status: fixed. Found by: reasoning about [bug 1](bug-01-calloc-returns-old-bytes.md), and then a test.

**Cause.** One thread moved cold pages away, and had yet to report that. Another called `mremap(MREMAP_DONTUNMAP)`, and the kernel chose the place that they had left. That call has
only one event, so the thread was gone before it could be held, and moved its pages on. Two orders then fitted the same markers, and the pager took the wrong one.

**Fix.** The pager looks for a thread in such a call before it reads an event, and holds the process first. That search has [the gaps of bug 64](bug-64-discard-leaves-old-bytes.md),
and on kernels other than 6.12 [those of bug 78](bug-78-failed-mremap-took-data-away.md). One of those would have to coincide with all of the above; no test has met that.

**Cost.** Such a call stops the process for a moment, even if it moves no cold page. Not timed.

**Test.** `test_a_move_with_one_event_cannot_overtake_the_move_that_made_room_for_it`. Its program got the wrong pages in 4 runs of 4 before the fix.
