# Bug 95: a program that kept moving cold memory under a debugger hung

Status: fixed. Found by: an independent tester. The fix of [bug 1](bug-01-calloc-returns-old-bytes.md) caused it.

**Cause.** A thread that cannot be held may make hundreds of moves before the layout is seen at rest. Putting them in order took time that grew faster than the cube of
their number, and was done again whenever one more had begun meanwhile.

**Fix.** The pager checks that the markers are still good before it does that work. A move is compared with its 256 neighbours, and the search for a better order is
bounded, and tries the nearest first.

**Cost.** Such a thread's moves can still keep the other threads' faults waiting, for as long as it never pauses.

**Test.** `many_moves_under_a_debugger` had not ended after 15 s, and now takes 2. The tester's program takes 2 s too.
