# Bug 186: a child could read zeros for pages that had no markers yet

Status: fixed. Found by: reasoning about [bug 1](bug-01-calloc-returns-old-bytes.md). It was shown on the model of the kernel, not on a real process.

**Cause.** Whether a fork has wiped an unmarked page is read from its neighbours in the child. A neighbour that another thread had just discarded was missing too, and so seemed wiped. And
markers further than 2 MiB away were not asked, but the parent's flags, which another thread may have changed since.

**Fix.** A discarded neighbour is no witness, and a marker at any distance in the same mapping is. With no witness the flags still decide. A change of `MADV_WIPEONFORK` that they then
show was made while `fork` had not returned, so the program cannot count on either order. It costs nothing.

**Tests.** `Outcome.TakesNoDiscardedNeighbourForASignOfWiping` and `Outcome.BelievesADistantMarkerRatherThanFlagsThatHaveChangedSinceTheFork` fail without the fix.
