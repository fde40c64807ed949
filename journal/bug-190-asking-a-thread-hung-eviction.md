# Bug 190: a container with a child made by a bare `clone` hung for good

Status: fixed. Found by: a test for [bug 129](bug-129-namespace-rooted-in-the-freezer.md), once.

**How it showed.** Every process was held "until there is room under the limit", for as long as it was watched. A tracer was asleep in a fault on the child's rseq area.

**Cause.** A thread without a record of the C library's is asked for its exit word, by the evictor. To make that call it needs its rseq area, which in such a thread can be cold. The page waited for room, and the room for the evictor.

**Fix.** A thread whose rseq area is cold is not asked until later. It brings the page in by itself when the stop ends.

**Cost.** Such a thread's exit word is known half a second later, or more.

**Test.** The hazard `a_bare_threads_rseq_area_waits_for_eviction` holds the page back with a userfaultfd of its own. It hung in 2 runs of 3 without the fix, and passed 6 of 6 with it.
