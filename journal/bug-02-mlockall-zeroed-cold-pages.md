# Bug 02: `mlockall` turned cold pages into zeros, and locked pages were sent to donors

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** A process with cold pages called `mlockall(MCL_CURRENT)` and then read zeros. After
`mlockall(MCL_CURRENT | MCL_ONFAULT)`, its locked pages were evicted.

**Cause.** The call reaches the helper's staging area too. It filled that with zeros, and an eviction took all that it
found there for pages that it had moved, so it recorded zeros over pages that were out. It also locked it, and the kernel
moves pages between two locked mappings.

**Fix.**

- A staging lane is `PROT_NONE` except during an eviction, so `mlockall` skips it. That also spares the container 16 MiB
  of locked zeros for each such process.
- An eviction registers its lane first, then checks that it is empty, and the pager serves no fault there. So only a move can
  put a page in.
- The lane is unlocked before each move. If it is locked again afterwards, `mlockall` came during the move, and the pages
  are fetched back at once.

**Cost.** Two more exchanges with the helper and two `mprotect` calls for each batch of up to 2 MiB. Not measured.

**Tests.** `tests/pager/test_eviction.py::test_mlockall_loses_nothing_and_holds`. On the old code its second scene failed in
its one run; the first is a race, and read zeros in 1 of 3 runs of half its present length. No test forces the
fetching back.
